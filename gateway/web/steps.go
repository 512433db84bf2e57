package web

// A payment's JSON is read token by token, since Unmarshal would guess at what is ambiguous: it takes
// the last of two amounts, any case of a name, and zero for a missing field.

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	tallyfold "tallyfold.example/clients/go"
	"tallyfold.example/clients/go/api"
)

const (
	maxSteps      = 256
	maxAssetBytes = 64
	maxScale      = 18
)

// An `owner` step is not among them, since it would let a caller take the bank's prefix for good.
var operations = []string{"transfer", "hold", "post", "void", "open", "open_asset", "close", "terms", "declare", "mint", "burn"}

type parser struct{ tokens *json.Decoder }

func parsePayment(body []byte) (id string, steps []tallyfold.Operation, err error) {
	p := parser{json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(body, []byte(byteOrderMark))))}
	p.tokens.UseNumber()
	found, err := p.object("", func(key, path string) (err error) {
		switch key {
		case "id":
			id, err = p.name(path, maxNameBytes)
		case "steps":
			steps, err = p.steps(path)
		default:
			err = invalid(path, "is not a field of a payment")
		}
		return err
	})
	if err != nil {
		return "", nil, err
	}
	if _, err := p.tokens.Token(); !errors.Is(err, io.EOF) {
		return "", nil, invalid("body", "goes on after the payment")
	}
	for _, key := range []string{"id", "steps"} {
		if !slices.Contains(found, key) {
			return "", nil, invalid(key, "is missing")
		}
	}
	return id, steps, nil
}

func (p parser) next(path string) (json.Token, error) {
	token, err := p.tokens.Token()
	if err != nil {
		return nil, invalid(orBody(path), "is not JSON in UTF-8, at byte %d: %v", p.tokens.InputOffset(), err)
	}
	return token, nil
}

func orBody(path string) string {
	if path == "" {
		return "body"
	}
	return path
}

// object has each field read, and gives their keys.
func (p parser) object(path string, field func(key, path string) error) (keys []string, err error) {
	if token, err := p.next(path); err != nil {
		return nil, err
	} else if token != json.Delim('{') {
		return nil, invalid(orBody(path), "must be an object")
	}
	for {
		token, err := p.next(path)
		key, isKey := token.(string)
		if !isKey {
			return keys, err
		}
		inner := strings.TrimPrefix(path+"."+shortened(key), ".")
		if slices.Contains(keys, key) {
			return nil, invalid(inner, "is given twice")
		}
		if err := field(key, inner); err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
}

func (p parser) steps(path string) (steps []tallyfold.Operation, err error) {
	wrong := func() error { return invalid(path, "must be a list of 1 to %d steps", maxSteps) }
	if token, err := p.next(path); err != nil {
		return nil, err
	} else if token != json.Delim('[') || !p.tokens.More() {
		return nil, wrong()
	}
	for p.tokens.More() {
		if len(steps) == maxSteps {
			return nil, wrong()
		}
		step, err := p.step(path + "[" + strconv.Itoa(len(steps)) + "]")
		if err != nil {
			return nil, err
		}
		steps = append(steps, step)
	}
	_, err = p.next(path)
	return steps, err
}

func (p parser) step(path string) (tallyfold.Operation, error) {
	step := new(api.Transaction)
	m := step.ProtoReflect()
	keys, err := p.object(path, func(key, path string) error {
		if !slices.Contains(operations, key) {
			return invalid(path, "is none of %s", strings.Join(operations, ", "))
		}
		return p.operation(path, m.Mutable(m.Descriptor().Fields().ByName(protoreflect.Name(key))).Message())
	})
	if err == nil && len(keys) != 1 {
		err = invalid(path, "must have one operation")
	}
	return step, err
}

func (p parser) operation(path string, m protoreflect.Message) error {
	fields := m.Descriptor().Fields()
	keys, err := p.object(path, func(key, path string) error {
		field := fields.ByName(protoreflect.Name(key))
		if field == nil {
			return invalid(path, "is not a field of this operation")
		}
		value, err := p.value(path, field)
		if err == nil {
			m.Set(field, value)
		}
		return err
	})
	if err != nil {
		return err
	}
	for i := 0; i < fields.Len(); i++ {
		if field := fields.Get(i); field.FullName() != "tallyfold.v1.Terms.asset" && !slices.Contains(keys, string(field.Name())) {
			return invalid(path+"."+string(field.Name()), "is missing")
		}
	}
	if from, to := fields.ByName("from"), fields.ByName("to"); from != nil && to != nil && m.Get(from).String() == m.Get(to).String() {
		return invalid(path+".to", "is the same account as from")
	}
	return nil
}

func (p parser) value(path string, field protoreflect.FieldDescriptor) (protoreflect.Value, error) {
	if field.Kind() == protoreflect.StringKind {
		limit := maxNameBytes
		if field.Name() == "asset" {
			limit = maxAssetBytes
		}
		name, err := p.name(path, limit)
		return protoreflect.ValueOfString(name), err
	}
	token, err := p.next(path)
	if err != nil {
		return protoreflect.Value{}, err
	}
	written, _ := token.(string)
	if number, ok := token.(json.Number); ok {
		written = string(number)
	}
	var number uint64
	switch field.Name() {
	case "block":
		block := slices.Index([]string{"none", "debits", "credits", "both"}, written)
		if block < 0 {
			err = invalid(path, "must be none, debits, credits or both")
		}
		return protoreflect.ValueOfEnum(protoreflect.EnumNumber(block)), err
	case "expires":
		number, err = parseTime(path, written)
	case "scale":
		number, err = parseNumber(path, written, 0, maxScale)
	case "amount":
		number, err = parseNumber(path, written, 1, maxAmount)
	default:
		number, err = parseNumber(path, written, 0, maxAmount)
	}
	return protoreflect.ValueOfUint64(number), err
}

func (p parser) name(path string, limit int) (string, error) {
	token, err := p.next(path)
	if err != nil {
		return "", err
	}
	name, _ := token.(string)
	if strings.ContainsRune(name, '\ufffd') { // The decoder puts it in place of whatever is malformed.
		return "", invalid(path, "is not UTF-8, or has the replacement character U+FFFD")
	}
	return name, checkName(path, name, limit)
}
