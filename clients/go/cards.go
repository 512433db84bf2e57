package tallyfold

// A node that has renewed its certificate or moved is found by the card that its listed key signed.
// The handovers come the same way. docs/reference/links.md has the bytes.

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"io"
	"slices"
	"time"
)

const (
	cardProtocol    = "tallyfold-cards/1"
	cardPatience    = 2 * time.Second
	cardPause       = time.Second
	cardAskedAtOnce = 4
	cardGrace       = 100 * time.Millisecond // For a member that knows more than the first to answer.
	maxAnswerBytes  = 256 << 10

	ownKind      = 0
	handoverKind = 2
	moreFollows  = 4
)

// seekCard works in the background, since an address that has gone silent leaves its caller no time.
func (c *Client) seekCard(lost *node) {
	if lost.sought.Swap(true) {
		return
	}
	go func() {
		c.seek(c.life, lost, func() bool { return true })
		time.AfterFunc(cardPause, func() { lost.sought.Store(false) })
	}()
}

// seek asks a few members at a time, beginning with the one whose card is wanted, if any. It says
// whether any answered. Answers that come after it has returned are still learned.
func (c *Client) seek(ctx context.Context, wanted *node, isEnough func() bool) (answered bool) {
	sources := shuffled(append(c.roster.endpoints(), c.roster.stubs...))
	if wanted != nil {
		sources = append([]*node{wanted}, slices.DeleteFunc(sources, func(n *node) bool { return n == wanted })...)
	}
	ended := make(chan error, len(sources))
	var grace <-chan time.Time
	for grace == nil && len(sources) > 0 {
		asked := sources[:min(cardAskedAtOnce, len(sources))]
		sources = sources[len(asked):]
		for _, source := range asked {
			go func(source *node) { ended <- c.consult(source, wanted) }(source)
		}
		for range asked {
			select {
			case err := <-ended:
				if answered = answered || err == nil; answered && grace == nil && isEnough() {
					grace = time.After(cardGrace)
				}
			case <-grace:
				return true
			case <-ctx.Done():
				return false
			}
		}
	}
	return answered
}

// consult asks until it learns no more, since one answer may not hold every handover or card.
func (c *Client) consult(source, wanted *node) error {
	for asked := []byte(nil); ; {
		question := c.question(wanted)
		if bytes.Equal(question, asked) {
			return nil
		}
		answer, err := askForCards(c.life, source.where().address, question)
		if err != nil {
			return err
		}
		var handovers, cards [][]byte
		for item, rest := cutString(answer); len(item) > 0; item, rest = cutString(rest) {
			if item[0] == handoverKind {
				handovers = append(handovers, item[1:])
			} else {
				cards = append(cards, item)
			}
		}
		c.roster.learn(handovers, cards, c.cardsFile)
		asked = question
	}
}

func (c *Client) question(wanted *node) []byte {
	e := c.roster.newest.Load()
	question := join([]byte{0, handoverKind}, make([]byte, 8), varint(e.number))
	if wanted != nil && wanted.hasCards {
		question = join(question, []byte{ownKind}, wanted.key[:8], varint(wanted.where().serial))
	}
	_, unknown := c.roster.validators(e)
	for _, key := range unknown {
		question = join(question, []byte{ownKind}, key[:8], varint(0))
	}
	return question
}

func askForCards(ctx context.Context, address string, question []byte) (answer []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, cardPatience)
	defer cancel()
	// A card proves itself, so it does not matter who answers.
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{cardProtocol}}
	link, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { link.Close() })
	if link.(*tls.Conn).ConnectionState().NegotiatedProtocol != cardProtocol {
		return nil, fail(ErrUnavailable, "it knows nothing of cards")
	}
	frame := binary.BigEndian.AppendUint32([]byte{0}, uint32(len(question)))
	if _, err := link.Write(join(frame, question)); err != nil {
		return nil, err
	}
	for {
		if _, err := io.ReadFull(link, frame); err != nil {
			return nil, err
		}
		part := make([]byte, min(binary.BigEndian.Uint32(frame[1:]), uint32(maxAnswerBytes-len(answer))))
		_, err = io.ReadFull(link, part)
		if answer = append(answer, part...); err != nil || frame[0] != moreFollows || len(part) == 0 {
			return answer, err
		}
	}
}
