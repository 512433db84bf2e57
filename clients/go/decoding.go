package tallyfold

import (
	"encoding/binary"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tallyfold.example/clients/go/api"
)

// A reader undoes coding.go. It gives zeros for what is missing, and notes that.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) raw(size int) (data []byte) {
	if size > len(r.rest) {
		r.failed = true
		return make([]byte, size)
	}
	data, r.rest = r.rest[:size:size], r.rest[size:]
	return data
}

func (r *reader) varint() uint64 {
	value, size := binary.Uvarint(r.rest)
	r.rest, r.failed = r.rest[max(size, 0):], r.failed || size <= 0
	return value
}

func (r *reader) counted() (data []byte) {
	data, r.rest = cutString(r.rest)
	return data
}

func (r *reader) more() bool { return len(r.rest) > 0 && !r.failed }
func (r *reader) byte() byte { return r.raw(1)[0] }

// part reads a string that has fields of its own.
func (r *reader) part() *reader { return &reader{rest: r.counted()} }

// receipt reads an outcome, which is all that is left.
func (r *reader) receipt(version uint64, index uint32) Receipt {
	receipt := Receipt{Version: version, Index: index, Outcome: outcomeOf(r.byte())}
	if receipt.Outcome == api.Outcome_OUTCOME_REPEATED {
		receipt.First = outcomeOf(r.byte())
	}
	if r.more() {
		receipt.Step = proto.Uint32(uint32(r.varint()))
	}
	return receipt
}

// message leaves out a transaction's number. It fails for an operation that it does not know.
func (r *reader) message(m protoreflect.Message) bool {
	if choice := m.Descriptor().Oneofs().ByName("operation"); choice != nil {
		kind := r.byte()
		if kind >= numberedBit {
			r.counted()
			r.varint()
		}
		for i := 0; i < choice.Fields().Len(); i++ {
			if field := choice.Fields().Get(i); kinds[field.Name()] == kind&^numberedBit {
				return r.message(m.Mutable(field).Message())
			}
		}
		return false
	}
	for i, fields := 0, m.Descriptor().Fields(); i < fields.Len(); i++ {
		field := fields.Get(i)
		if !field.IsList() {
			m.Set(field, r.value(field))
			continue
		}
		for list, count := m.Mutable(field).List(), r.varint(); count > 0 && r.more(); count-- {
			if field.Kind() != protoreflect.MessageKind {
				list.Append(r.value(field))
			} else if !r.message(list.AppendMutable().Message()) {
				return false
			}
		}
	}
	return true
}

func (r *reader) value(field protoreflect.FieldDescriptor) protoreflect.Value {
	switch field.Kind() {
	case protoreflect.StringKind:
		return protoreflect.ValueOfString(string(r.counted()))
	case protoreflect.BytesKind:
		if size, isRaw := rawSizes[field.Name()]; isRaw {
			return protoreflect.ValueOfBytes(r.raw(size))
		}
		return protoreflect.ValueOfBytes(r.counted())
	case protoreflect.EnumKind:
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(r.varint()))
	}
	return protoreflect.ValueOfUint64(r.varint())
}
