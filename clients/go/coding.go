package tallyfold

// The canonical bytes of docs/reference/proofs.md and docs/reference/settlement.md. A message that
// says more than its bytes do is refused, since no proof would cover the rest.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"unicode/utf8"

	"google.golang.org/protobuf/reflect/protoreflect"

	"tallyfold.example/clients/go/api"
)

// A Hash is a SHA-256.
type Hash = [sha256.Size]byte

// A Header is what the validators sign for a version.
type Header struct {
	Ledger, Validators                        Hash
	Version                                   uint64
	Parent, Block, StateRoot, AccumulatorRoot Hash
	AccumulatorSize                           uint64
}

// Bytes gives the canonical form, which is also the one to save.
func (h Header) Bytes() []byte {
	return join(h.Ledger[:], h.Validators[:], bigEndian(h.Version), h.Parent[:], h.Block[:],
		h.StateRoot[:], h.AccumulatorRoot[:], bigEndian(h.AccumulatorSize))
}

// ParseHeader reads what Bytes gave.
func ParseHeader(data []byte) (h Header, err error) {
	if len(data) != binary.Size(h) {
		return h, fail(ErrInvalid, "a header is %d bytes, not %d", binary.Size(h), len(data))
	}
	err = binary.Read(bytes.NewReader(data), binary.BigEndian, &h)
	return h, err
}

func (h Header) hash() Hash   { return sha256.Sum256(h.Bytes()) }
func (h Header) leaf() []byte { return append([]byte{0}, h.Bytes()...) }

func (h Header) message() *api.Header {
	return &api.Header{Ledger: h.Ledger[:], Validators: h.Validators[:], Version: h.Version,
		Parent: h.Parent[:], Block: h.Block[:], StateRoot: h.StateRoot[:],
		AccumulatorRoot: h.AccumulatorRoot[:], AccumulatorSize: h.AccumulatorSize}
}

// headerOf pads or cuts a malformed hash. Only its result is checked and used.
func headerOf(m *api.Header) Header {
	hash := func(data []byte) (h Hash) {
		copy(h[:], data)
		return h
	}
	return Header{hash(m.GetLedger()), hash(m.GetValidators()), m.GetVersion(), hash(m.GetParent()),
		hash(m.GetBlock()), hash(m.GetStateRoot()), hash(m.GetAccumulatorRoot()), m.GetAccumulatorSize()}
}

func join(parts ...[]byte) []byte    { return bytes.Join(parts, nil) }
func bigEndian(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }
func varint(number uint64) []byte    { return binary.AppendUvarint(nil, number) }

func counted[T string | []byte](data T) []byte { return append(varint(uint64(len(data))), data...) }

// cutString undoes counted. It gives nothing for malformed bytes.
func cutString(data []byte) (first, rest []byte) {
	size, start := binary.Uvarint(data)
	if start <= 0 || size > uint64(len(data)-start) {
		return nil, nil
	}
	return data[start:][:size], data[start:][size:]
}

const numberedBit = 0x80

var (
	kinds = map[protoreflect.Name]byte{"open": 1, "transfer": 2, "write": 3, "change": 4, "tick": 5,
		"cover": 6, "group": 7, "open_asset": 8, "hold": 9, "post": 10, "void": 11, "owner": 12,
		"payment": 13, "forget": 14, "terms": 15, "close": 16, "declare": 17, "mint": 18, "burn": 19}
	rawSizes = map[protoreflect.Name]int{"keys": 32, "signatures": 64,
		"validators": 32, "registrar_keys": 32, "previous": 32, "consents": 96}
)

// An encoder relies on the protos, which declare each operation's fields in canonical order.
type encoder struct {
	data []byte
	err  error
}

func (e *encoder) add(data []byte) { e.data = append(e.data, data...) }

func (e *encoder) message(m protoreflect.Message) {
	if choice := m.Descriptor().Oneofs().ByName("operation"); choice != nil {
		field := m.WhichOneof(choice)
		if field == nil || kinds[field.Name()] == 0 {
			e.err = fail(ErrInvalid, "a transaction or a step has no operation that it may have")
			return
		}
		e.data, m = append(e.data, kinds[field.Name()]), m.Get(field).Message()
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		if !field.IsList() {
			e.value(field, m.Get(field))
			continue
		}
		list := m.Get(field).List()
		e.add(varint(uint64(list.Len())))
		for j := 0; j < list.Len(); j++ {
			e.value(field, list.Get(j))
		}
	}
}

func (e *encoder) value(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	switch field.Kind() {
	case protoreflect.MessageKind:
		e.message(value.Message())
	case protoreflect.StringKind:
		if e.add(counted(value.String())); !utf8.ValidString(value.String()) {
			e.err = fail(ErrInvalid, "%s is not UTF-8", field.FullName())
		}
	case protoreflect.BytesKind:
		if size, isRaw := rawSizes[field.Name()]; !isRaw {
			e.add(counted(value.Bytes()))
		} else if e.add(value.Bytes()); len(value.Bytes()) != size {
			e.err = fail(ErrInvalid, "%s are %d bytes each", field.Name(), size)
		}
	case protoreflect.EnumKind:
		if e.add(varint(uint64(value.Enum()))); field.Enum().Values().ByNumber(value.Enum()) == nil {
			e.err = fail(ErrInvalid, "%d is no %s", value.Enum(), field.Name())
		}
	default:
		e.add(varint(value.Uint()))
	}
}

func encodeNumber(t *api.Transaction) []byte {
	return join(counted(t.GetClient()), varint(t.GetSequence()))
}

func encodeTransaction(t *api.Transaction) ([]byte, error) {
	var e encoder
	if e.message(t.ProtoReflect()); e.err != nil || (t.Client == nil && t.Sequence == nil) {
		return e.data, e.err
	}
	return withNumber(t, e.data), nil
}

// withNumber takes the bytes of the transaction's operation alone.
func withNumber(t *api.Transaction, operation []byte) []byte {
	return join([]byte{operation[0] | numberedBit}, encodeNumber(t), operation[1:])
}

// outcomeOf reads the byte that the ledger stores. No byte stands for a conflict.
func outcomeOf(stored byte) api.Outcome {
	if outcome := api.Outcome(stored) + 1; outcome < api.Outcome_OUTCOME_CONFLICT {
		return outcome
	}
	return api.Outcome(stored) + 2
}

// encodeOutcome gives nothing for an outcome that no leaf can hold.
func encodeOutcome(outcome, first api.Outcome, step *uint32) (data []byte) {
	outcomes := []api.Outcome{outcome}
	if outcome == api.Outcome_OUTCOME_REPEATED {
		outcomes = append(outcomes, first)
	} else if first != api.Outcome_OUTCOME_UNSPECIFIED {
		return nil
	}
	for _, each := range outcomes {
		stored := byte(each - 1)
		if each > api.Outcome_OUTCOME_CONFLICT {
			stored--
		}
		if data = append(data, stored); outcomeOf(stored) != each {
			return nil
		}
	}
	if step != nil {
		data = append(data, varint(uint64(*step))...)
	}
	return data
}

func hasAmount(kind api.Event_Kind) bool {
	switch kind {
	case api.Event_KIND_OPENED, api.Event_KIND_DEBITED, api.Event_KIND_CREDITED, api.Event_KIND_HELD,
		api.Event_KIND_RELEASED, api.Event_KIND_CHANGED, api.Event_KIND_MINTED, api.Event_KIND_BURNED:
		return true
	}
	return false
}

func transactionLeaf(executed *api.ExecutedTransaction) ([]byte, error) {
	transaction, err := encodeTransaction(executed.Transaction)
	if err != nil {
		return nil, fail(ErrVerification, "%v", err)
	}
	var events, writes []byte
	for _, event := range executed.Events {
		events = append(append(events, byte(event.Kind)), counted(event.Name)...)
		if hasAmount(event.Kind) {
			events = append(events, varint(event.Amount)...)
		} else if event.Amount != 0 || api.Event_Kind_name[int32(event.Kind)] == "" {
			return nil, fail(ErrVerification, "an event is malformed")
		}
	}
	for _, write := range executed.WriteSet {
		size := uint64(len(write.Value))
		if write.Value != nil {
			size++
		}
		writes = append(writes, join(counted(write.Key), varint(size), write.Value)...)
	}
	outcome := encodeOutcome(executed.Outcome, executed.First, executed.Step)
	return join([]byte{1}, counted(transaction), counted(outcome), counted(events), counted(writes)), nil
}

func voteMessage(header Header, term uint64) []byte {
	return join([]byte("tallyfold-vote-1"), header.Bytes(), bigEndian(term))
}

func coverMessage(ledger Hash, cover *api.Cover, batch []encoded) []byte {
	digest := sha256.New()
	digest.Write(join(varint(cover.Count), varint(cover.Expires), varint(uint64(len(cover.Keys)))))
	digest.Write(join(cover.Keys...))
	for _, each := range batch {
		digest.Write(counted(each.bytes))
	}
	return digest.Sum(join([]byte("tallyfold-cover-1"), ledger[:]))
}

// An encoded is a transaction with its canonical bytes.
type encoded struct {
	*api.Transaction
	bytes []byte
}

func encode(t *api.Transaction) (encoded, error) {
	data, err := encodeTransaction(t)
	return encoded{t, data}, err
}
