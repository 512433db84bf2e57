package tallyfold

// Each entry comes from a transaction that is proved to be in the newest version's accumulator. The
// balance after it must be the one before the next, and a state proof fixes the balance at each end.
// So a node can hide only consecutive entries that add up to nothing.

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/big"
	"slices"

	"github.com/transparency-dev/merkle/compact"

	"tallyfold.example/clients/go/api"
)

// Each version's time needs a proof of its own, and all of a page's must come within one attempt.
const pageTransactions, pageVersionsAtOnce = 200, 8

// An Entry is a debit, a credit, or an account's opening, terms or closing.
type Entry struct {
	Version      uint64
	Index        uint32
	Time         uint64 // The ledger time of its version, or 0.
	Kind         string // Its operation, such as "transfer" or "void".
	ID           string // Its hold's, or else its payment's.
	Reference    string // Its group's, or its payment's id.
	Counterparty string // Only transfers and holds have one.
	Amount       uint64
	Debit        bool
	Balance      uint64 // After this entry.
	Drawn        uint64 // The credit that is drawn after it.
}

// Entries calls handle for each of an account's entries in the versions from newest down to since.
// Take newest from Read or ReadAt. It returns what handle does, if that is an error, and ErrPruned
// where no node keeps the history that would prove the rest.
func (c *Client) Entries(ctx context.Context, account string, newest Header, since uint64, handle func(Entry) error) error {
	start, err := c.ReadAt(ctx, newest.Version, AccountKey(account))
	if err != nil {
		return err
	}
	if start.Header != newest {
		return fail(ErrDiverged, "its version %d is another", newest.Version)
	}
	s := statement{c, account, newest, max(since, 1), c.knowledge().era,
		&api.Place{Version: newest.Version, Index: math.MaxUint32}, netOf(start.Values[0])}
	for s.balance != nil && s.isAbove(s.since) {
		var entries []Entry
		err := c.ask(ctx, func(ctx context.Context, n *node) (err error) {
			next := s
			if entries, err = next.readPage(ctx, n); err == nil {
				s = next
			}
			return err
		})
		if err != nil {
			return err
		}
		for _, entry := range entries {
			if err := handle(entry); err != nil {
				return err
			}
		}
	}
	return nil
}

type statement struct {
	client  *Client
	account string
	newest  Header
	since   uint64
	era     uint64     // Within one, all certified headers are of one history.
	place   *api.Place // Every entry from here on has been read.
	balance *big.Int   // Just before that place, less drawn credit. It is nil before the opening.
}

func netOf(account Value) *big.Int {
	if !account.Found {
		return nil
	}
	balance := new(big.Int).SetUint64(account.Amount)
	return balance.Sub(balance, new(big.Int).SetUint64(account.Drawn))
}

func areEqual(one, other *big.Int) bool { return one != nil && other != nil && one.Cmp(other) == 0 }

// isAbove says whether any transaction from that version on is left.
func (s *statement) isAbove(version uint64) bool {
	return s.place.Version > version || s.place.Version == version && s.place.Index > 0
}

func (s *statement) wrong() error {
	return fail(ErrVerification, "the entries are wrong before version %d", s.place.Version+1)
}

func (s *statement) readPage(ctx context.Context, n *node) ([]Entry, error) {
	var page api.GetEntriesReply
	request := &api.GetEntriesRequest{Account: s.account, Version: &s.newest.Version, Before: s.place,
		Since: s.since, Limit: pageTransactions, Prove: true}
	if err := n.call(ctx, "GetEntries", request, &page); err != nil {
		return nil, err
	}
	if hash := s.newest.hash(); !bytes.Equal(page.HeaderHash, hash[:]) {
		return nil, fail(ErrDiverged, "its version %d is another", s.newest.Version)
	}
	headers, ok := s.checkLeaves(&page)
	if !ok {
		return nil, s.wrong()
	}
	times, err := s.readTimes(ctx, n, headers)
	if err != nil {
		return nil, err
	}
	var entries []Entry
	for i, each := range page.Versions {
		for j, leaf := range each.Leaves {
			if isAbridged(leaf) && !s.client.Scoped {
				return nil, errAbridged
			}
			at := Entry{Version: headers[i].Version, Index: each.Indexes[j], Time: times[i]}
			more, after, before := entriesOf(s.account, at, leaf)
			isNext := at.Version < s.place.Version || at.Version == s.place.Version && at.Index < s.place.Index
			if !isNext || at.Version < s.since || !areEqual(after, s.balance) {
				return nil, s.wrong()
			}
			entries, s.place, s.balance = append(entries, more...), &api.Place{Version: at.Version, Index: at.Index}, before
		}
	}
	// A page with entries leaves its end to the next, whose proof may have been pruned.
	if len(entries) == 0 {
		return nil, s.checkEnd(ctx, n, max(page.GetFirstVersion(), s.since))
	}
	return entries, nil
}

// checkLeaves gives the header of each of the page's versions.
func (s *statement) checkLeaves(page *api.GetEntriesReply) (headers []Header, ok bool) {
	tree, between := ranges.NewEmptyRange(0), reader{rest: page.Between}
	fillTo := func(size uint64) bool {
		if size < tree.End() {
			return false
		}
		var subtrees [][]byte
		for range compact.RangeNodes(tree.End(), size, nil) {
			subtrees = append(subtrees, between.raw(len(Hash{})))
		}
		return appendSubtrees(tree, size, subtrees)
	}
	add := func(index uint64, leaf []byte) bool {
		return fillTo(index) && tree.Append(hashOfLeaf(leaf), nil) == nil
	}
	headers = make([]Header, len(page.Versions))
	for i := len(headers) - 1; i >= 0; i-- {
		each := page.Versions[i]
		header, err := ParseHeader(each.Header)
		parent, otherErr := ParseHeader(each.Parent)
		ok = err == nil && otherErr == nil && parent.hash() == header.Parent && len(each.Indexes) == len(each.Leaves)
		for j := len(each.Leaves) - 1; ok && j >= 0; j-- {
			index := parent.AccumulatorSize + 1 + uint64(each.Indexes[j])
			ok = index < header.AccumulatorSize && add(index, each.Leaves[j])
		}
		if headers[i] = header; !ok || header != s.newest && !add(header.AccumulatorSize, header.leaf()) {
			return nil, false
		}
	}
	return headers, len(headers) == 0 || fillTo(s.newest.AccumulatorSize) && isTreeOf(tree, s.newest)
}

func (s *statement) readTimes(ctx context.Context, n *node, headers []Header) ([]uint64, error) {
	times, failures := make([]uint64, len(headers)), make(chan error)
	for lane := 0; lane < pageVersionsAtOnce; lane++ {
		go func(i int) {
			var err error
			for ; i < len(headers) && err == nil; i += pageVersionsAtOnce {
				var read Snapshot
				if read, err = s.client.readFrom(ctx, n, &headers[i].Version, []Key{TimeKey()}); err == nil && read.Header != headers[i] {
					err = s.wrong()
				} else if err == nil {
					times[i] = read.Values[0].Time
				}
			}
			failures <- err
		}(lane)
	}
	var err error
	for lane := 0; lane < pageVersionsAtOnce; lane++ {
		err = errors.Join(err, <-failures)
	}
	return times, err
}

// checkEnd checks that no entry from version first on is left.
func (s *statement) checkEnd(ctx context.Context, n *node, first uint64) error {
	if !s.isAbove(first) {
		return s.wrong()
	}
	before := first - 1
	held, err := s.client.readFrom(ctx, n, &before, []Key{AccountKey(s.account)})
	switch {
	case err != nil:
		return err
	case s.client.knowledge().era != s.era:
		return fail(ErrDiverged, "the ledger has entered another era")
	case !areEqual(netOf(held.Values[0]), s.balance):
		return s.wrong()
	}
	s.place = &api.Place{Version: first}
	return nil
}

// entriesOf gives a proved leaf's entries, newest first, and the net balance on either side of them.
// Both are nil if it has none.
func entriesOf(account string, at Entry, leaf []byte) (entries []Entry, after, before *big.Int) {
	parts, executed := reader{rest: leaf[1:]}, &api.ExecutedTransaction{Transaction: new(api.Transaction)}
	content, _, events, writes := parts.part(), parts.part(), parts.part(), parts.part()
	if !content.message(executed.Transaction.ProtoReflect()) {
		return nil, nil, nil
	}
	for events.more() {
		event := &api.Event{Kind: api.Event_Kind(events.byte()), Name: string(events.counted())}
		if hasAmount(event.Kind) {
			event.Amount = events.varint()
		}
		executed.Events = append(executed.Events, event)
	}
	for writes.more() {
		key, value := writes.counted(), writes.raw(int(min(max(writes.varint(), 1)-1, uint64(len(writes.rest)))))
		executed.WriteSet = append(executed.WriteSet, &api.StateWrite{Key: key, Value: value})
	}
	if entries = (Transaction{at.Index, executed}).Entries(account); len(entries) == 0 {
		return nil, nil, nil
	}
	slices.Reverse(entries)
	for i := range entries {
		entries[i].Version, entries[i].Time = at.Version, at.Time
	}
	return entries, entries[0].Net(), entries[len(entries)-1].NetBefore()
}

// Net gives the balance after the entry, less drawn credit.
func (e Entry) Net() *big.Int {
	return netOf(Value{Found: true, Amount: e.Balance, Standing: Standing{Drawn: e.Drawn}})
}

// NetBefore gives what Net was before the entry, or nil if the entry opens the account.
func (e Entry) NetBefore() *big.Int {
	if e.Kind == "open" || e.Kind == "open_asset" {
		return nil
	}
	net, amount := e.Net(), new(big.Int).SetUint64(e.Amount)
	if e.Debit {
		return net.Add(net, amount)
	}
	return net.Sub(net, amount)
}

// Reference gives a group's reference or a payment's id, and otherwise nothing.
func (t Transaction) Reference() string {
	return t.Transaction.GetPayment().GetId() + t.Transaction.GetGroup().GetReference()
}

// Entries gives the transaction's entries in one account, oldest first, with no Version or Time.
// It gives none if an abridged transaction is malformed.
func (t Transaction) Entries(account string) (entries []Entry) {
	key := "a/" + account
	written := slices.IndexFunc(t.WriteSet, func(write *api.StateWrite) bool { return string(write.Key) == key })
	if written < 0 || len(t.WriteSet[written].Value) < 8 {
		return nil
	}
	at := Entry{Index: t.Index, ID: t.Transaction.GetPayment().GetId(), Reference: t.Reference()}
	steps := slices.DeleteFunc(stepsOf(t.Transaction), func(step accountOperation) bool { return !namesAccount(step, "") })
	step := -1
	for _, event := range t.Events {
		kind := event.Kind
		switch kind { // Each step that writes an account begins with one of these events, and has no second.
		case api.Event_KIND_OPENED, api.Event_KIND_DEBITED, api.Event_KIND_RELEASED, api.Event_KIND_MINTED,
			api.Event_KIND_TERMS_SET, api.Event_KIND_CLOSED:
			step++
		}
		if event.Name == account && (kind <= api.Event_KIND_CREDITED || kind == api.Event_KIND_TERMS_SET || kind == api.Event_KIND_CLOSED) {
			if step < 0 || step >= len(steps) {
				return nil
			}
			entry := describe(steps[step], account, at)
			entry.Amount, entry.Debit = event.Amount, kind == api.Event_KIND_DEBITED
			entries = append(entries, entry)
		}
	}
	net := netOf(decodeAccount(t.WriteSet[written].Value))
	for i := len(entries) - 1; i >= 0; i-- {
		if net == nil || net.BitLen() > 64 {
			return nil
		} else if net.Sign() < 0 {
			entries[i].Drawn = net.Neg(net).Uint64()
		} else {
			entries[i].Balance = net.Uint64()
		}
		net = entries[i].NetBefore()
	}
	return entries
}

// describe adds what a step's entries in the account share.
func describe(step accountOperation, account string, entry Entry) Entry {
	m := step.ProtoReflect()
	field := m.WhichOneof(m.Descriptor().Oneofs().ByName("operation"))
	operation := m.Get(field).Message().Interface()
	entry.Kind = string(field.Name())
	if hold, ok := operation.(interface{ GetId() string }); ok {
		entry.ID = hold.GetId()
	}
	if parties, ok := operation.(interface {
		GetFrom() string
		GetTo() string
	}); ok {
		if entry.Counterparty = parties.GetFrom(); entry.Counterparty == account {
			entry.Counterparty = parties.GetTo()
		}
	}
	return entry
}
