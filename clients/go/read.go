package tallyfold

import (
	"context"
	"encoding/binary"
	"errors"

	ics23 "github.com/cosmos/ics23/go"
	"google.golang.org/protobuf/proto"

	"tallyfold.example/clients/go/api"
)

// A Key names something in the state.
type Key struct {
	message *api.Key
	stored  string
	decode  func([]byte) Value // Of proved bytes.
}

// A Value is what a key held. Only the fields of its kind are set.
type Value struct {
	Found     bool
	Amount    uint64   // An account's balance, what a hold holds, or a supply.
	Asset     string   // An account's.
	Bytes     []byte   // A record's.
	Sequence  uint64   // A sender's last.
	Time      uint64   // Ledger time, a hold's expiry or when a payment ran, in milliseconds since 1970.
	Threshold uint64   // An owner's.
	Keys      [][]byte // An owner's.
	Standing           // An account's.
	Scale     uint64   // A supply's.
	Receipt   *Receipt // A payment's, of its one run.
	KeepUntil uint64   // A payment's.
}

// A Standing is what rules 2 add to an account.
type Standing struct {
	Credit   uint64
	Drawn    uint64 // The balance is zero unless this is.
	Held     uint64 // By the holds from it that were placed under rules 2.
	Holds    uint64 // How many such holds are from it or to it.
	Block    api.Block
	Declared bool // It counts towards its asset's supply.
	Closed   bool
}

const saltBytes = 16

var number = binary.BigEndian.Uint64

// AccountKey names an account.
func AccountKey(name string) Key {
	return Key{&api.Key{Name: &api.Key_Account{Account: name}}, "a/" + name, decodeAccount}
}

func decodeAccount(data []byte) Value {
	const standingTag, blockFlags, declaredFlag, closedFlag, saltFlag = 0xff, 3, 4, 8, 16
	account, rest := Value{Found: true, Amount: number(data)}, reader{rest: data[8:]}
	if rest.more() && rest.rest[0] == standingTag {
		flags := rest.raw(2)[1]
		account.Standing = Standing{rest.varint(), rest.varint(), rest.varint(), rest.varint(),
			api.Block(flags & blockFlags), flags&declaredFlag != 0, flags&closedFlag != 0}
		if flags&saltFlag != 0 {
			rest.raw(saltBytes)
		}
	}
	account.Asset = string(rest.rest)
	return account
}

// PaymentKey names what is kept of a payment that has run.
func PaymentKey(id string) Key {
	return Key{&api.Key{Name: &api.Key_Payment{Payment: id}}, "p/" + id, func(data []byte) Value {
		rest := reader{rest: data[8+len(Hash{}):]}
		version, index, ranAt := rest.varint(), rest.varint(), rest.varint()
		receipt := rest.receipt(version, uint32(index))
		return Value{Time: ranAt, Receipt: &receipt, KeepUntil: number(data)}
	}}
}

// SupplyKey names the supply of a declared asset.
func SupplyKey(asset string) Key {
	return Key{&api.Key{Name: &api.Key_Supply{Supply: asset}}, "s/" + asset,
		func(data []byte) Value { return Value{Amount: number(data), Scale: uint64(data[8])} }}
}

// RecordKey names a record.
func RecordKey(name string) Key {
	return Key{&api.Key{Name: &api.Key_Record{Record: name}}, "r/" + name,
		func(data []byte) Value { return Value{Bytes: data[1:]} }}
}

// SenderKey names a sender's last sequence number.
func SenderKey(name string) Key {
	return Key{&api.Key{Name: &api.Key_Client{Client: name}}, "c/" + name,
		func(data []byte) Value { return Value{Sequence: number(data)} }}
}

// HoldKey names a hold.
func HoldKey(id, from, to string) Key {
	return Key{&api.Key{Name: &api.Key_Hold{Hold: &api.Key_HoldName{Id: id, From: from, To: to}}},
		"h/" + string(join(counted(from), counted(to))) + id,
		func(data []byte) Value { return Value{Amount: number(data), Time: number(data[8:])} }}
}

// OwnerKey names the owner of a prefix.
func OwnerKey(prefix string) Key {
	return Key{&api.Key{Name: &api.Key_Owner{Owner: prefix}}, "o/" + prefix, func(data []byte) Value {
		owner := Value{Threshold: uint64(data[0])} // With 16 keys at most, both varints are one byte.
		for keys := data[2:]; len(keys) > 0; keys = keys[32:] {
			owner.Keys = append(owner.Keys, keys[:32:32])
		}
		return owner
	}}
}

// TimeKey names ledger time.
func TimeKey() Key {
	return Key{&api.Key{Name: &api.Key_Time{Time: true}}, "m/time",
		func(data []byte) Value { return Value{Time: number(data)} }}
}

// A Snapshot has a value for each key, all at one version.
type Snapshot struct {
	Header
	Values []Value
}

// Read gives up to 10,000 keys afresh. It never goes behind the client's earlier receipts and fresh
// reads, unless the ledger itself has gone back.
func (c *Client) Read(ctx context.Context, keys ...Key) (snapshot Snapshot, err error) {
	err = c.ask(ctx, func(ctx context.Context, n *node) (err error) {
		snapshot, err = c.readFresh(ctx, n, keys...)
		return err
	})
	return snapshot, err
}

// ReadAt gives up to 10,000 keys at a version.
func (c *Client) ReadAt(ctx context.Context, version uint64, keys ...Key) (snapshot Snapshot, err error) {
	err = c.ask(ctx, func(ctx context.Context, n *node) (err error) {
		if snapshot, err = c.readFrom(ctx, n, &version, keys); !errors.Is(err, ErrNotYetCommitted) {
			return err
		}
		if fresh, failure := c.readFresh(ctx, n); failure != nil || fresh.Version >= version {
			return fail(ErrUnavailable, "it may be behind: %v", err)
		}
		return err
	})
	return snapshot, err
}

func (c *Client) readFresh(ctx context.Context, n *node, keys ...Key) (Snapshot, error) {
	before := c.knowledge()
	snapshot, err := c.readFrom(ctx, n, nil, keys)
	if err != nil {
		return Snapshot{}, err
	}
	// The reply that brought word of a handover may itself be a retired validator's.
	if snapshot.Version < c.roster.newest.Load().handedOver.header.Version {
		return Snapshot{}, errBeforeChange
	}
	if snapshot.Version < before.newest {
		c.learnEra(ctx)
		return Snapshot{}, fail(ErrUnavailable, "a fresh read got version %d, from before %d",
			snapshot.Version, before.newest)
	}
	if err := c.note(before, snapshot.Version); err != nil {
		return Snapshot{}, err
	}
	return snapshot, nil
}

func (c *Client) readFrom(ctx context.Context, n *node, version *uint64, keys []Key) (Snapshot, error) {
	request, reply := &api.GetBatchRequest{Version: version, Prove: true}, &api.GetBatchReply{}
	for _, key := range keys {
		request.Keys = append(request.Keys, key.message)
	}
	if _, err := proto.Marshal(request); err != nil {
		return Snapshot{}, fail(ErrInvalid, "%v", err)
	}
	if err := n.call(ctx, "GetBatch", request, reply); err != nil {
		return Snapshot{}, err
	}
	if len(reply.Entries) != len(keys) || (version != nil && *version != reply.Version) {
		return Snapshot{}, fail(ErrVerification, "it answers another question")
	}
	header, err := c.confirm(ctx, reply.Confirmation, reply.Version)
	if err != nil {
		return Snapshot{}, err
	}
	values := make([]Value, len(keys))
	for i, key := range keys {
		var proved bool
		if values[i], proved = provedValue(header.StateRoot[:], key, reply.Entries[i].Proof); !proved {
			return Snapshot{}, fail(ErrVerification, "the proof of %q is false", key.stored)
		}
	}
	return Snapshot{header, values}, nil
}

func provedValue(root []byte, key Key, serialized []byte) (value Value, proved bool) {
	defer func() { _ = recover() }() // The library panics at some malformed proofs.
	var proof ics23.CommitmentProof
	if proof.Unmarshal(serialized) != nil {
		return Value{}, false
	}
	if proof.GetNonexist() != nil {
		return Value{}, isAbsent(root, &proof, key.stored)
	}
	exist := proof.GetExist()
	if exist == nil || !ics23.VerifyMembership(ics23.SmtSpec, root, &proof, []byte(key.stored), exist.Value) {
		return Value{}, false
	}
	value = key.decode(exist.Value)
	value.Found = true
	return value, true
}
