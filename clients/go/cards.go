package tallyfold

// A node that has renewed its certificate or moved is found by the card that its listed key signed.
// docs/reference/links.md has the bytes.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"encoding/binary"
	"io"
	"time"
)

const (
	cardProtocol    = "tallyfold-cards/1"
	cardPatience    = 2 * time.Second
	cardPause       = time.Second
	cardAskedAtOnce = 4
	maxCardBytes    = 32 << 10
)

// learn ignores anything but a newer card of this node.
func (n *node) learn(ledger Hash, card []byte) {
	end := max(len(card)-ed25519.SignatureSize, 0)
	rest, isOwn := bytes.CutPrefix(card[:end], append([]byte{0}, n.key...))
	if !n.hasCards || !isOwn || len(rest) < 8 ||
		!verifySignature(n.key, join([]byte("tallyfold-card-1"), ledger[:], card[:end]), card[end:]) {
		return
	}
	address, after := cutString(rest[8:])
	certificate, _ := cutString(after)
	at, ok := newPlace(binary.BigEndian.Uint64(rest), string(address), certificate)
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if ok && at.serial > n.place.serial {
		n.place = at
		n.leave(n.connection)
	}
}

// seekCard asks the node and a few others, and more only if none answers. It works in the
// background, since an address that has gone silent leaves its caller no time.
func (c *Client) seekCard(lost *node) {
	if !lost.hasCards || lost.sought.Swap(true) {
		return
	}
	go func() {
		defer time.AfterFunc(cardPause, func() { lost.sought.Store(false) })
		question := binary.AppendUvarint(append([]byte{0, 0}, lost.key[:8]...), lost.where().serial)
		sources := []*node{lost}
		for _, n := range c.inTurn() {
			if n != lost && n.hasCards {
				sources = append(sources, n)
			}
		}
		for answered := false; !answered && len(sources) > 0; {
			asked := sources[:min(cardAskedAtOnce, len(sources))]
			sources = sources[len(asked):]
			ended := make(chan error)
			for _, source := range asked {
				go func(address string) {
					card, err := askForCard(c.life, address, question)
					lost.learn(c.ledger, card)
					ended <- err
				}(source.where().address)
			}
			for range asked {
				answered = <-ended == nil || answered
			}
		}
	}()
}

func askForCard(ctx context.Context, address string, question []byte) ([]byte, error) {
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
	if _, err := io.ReadFull(link, frame); err != nil {
		return nil, err
	}
	answer := make([]byte, min(binary.BigEndian.Uint32(frame[1:]), maxCardBytes))
	_, err = io.ReadFull(link, answer)
	card, _ := cutString(answer)
	return card, err
}
