package main

import (
	"encoding/binary"
	"math/bits"

	"tallyfold/checker/api"
)

const saltBytes = 16

// An account is what its value in the state says. An absent one counts as closed.
type account struct {
	balance, credit, drawn, held, holds uint64
	asset, salt                         string
	block                               api.Block
	declared, closed                    bool
}

func accountIn(value []byte) account {
	if len(value) < 8 {
		return account{closed: true}
	}
	a, rest := account{balance: numberIn(value)}, value[8:]
	if len(rest) > 1 && rest[0] == 0xff {
		a.block, a.declared, a.closed, rest = api.Block(rest[1]&3), rest[1]&4 != 0, rest[1]&8 != 0, rest[2:]
		for _, field := range []*uint64{&a.credit, &a.drawn, &a.held, &a.holds} {
			number, size := binary.Uvarint(rest)
			*field, rest = number, rest[max(size, 0):]
		}
		if value[9]&16 != 0 && len(rest) >= saltBytes {
			a.salt, rest = string(rest[:saltBytes]), rest[saltBytes:]
		}
	}
	a.asset = string(rest)
	return a
}

func (a account) hasStanding() bool { return a != account{balance: a.balance, asset: a.asset} }

func (a account) value() []byte {
	out, flags := numberValue(a.balance), byte(a.block)
	if a.declared {
		flags |= 4
	}
	if a.closed {
		flags |= 8
	}
	if a.salt != "" {
		flags |= 16
	}
	if a.hasStanding() {
		out = appendNumbers(append(out, 0xff, flags), a.credit, a.drawn, a.held, a.holds)
	}
	return append(out, a.salt+a.asset...)
}

// standing is what the API makes of it.
func (a account) standing() *api.Entry_Standing {
	if !a.hasStanding() {
		return nil
	}
	return &api.Entry_Standing{Credit: a.credit, Drawn: a.drawn, Block: a.block, Held: a.held, Holds: a.holds,
		Declared: a.declared, Closed: a.closed}
}

func (a account) blocks(direction api.Block) bool { return a.block&direction != 0 }

func (a account) isShortOf(amount uint64) bool {
	return amount > a.balance && (a.drawn > a.credit || amount-a.balance > a.credit-a.drawn)
}

// overflowsBy says whether the account would have no room for that much more, beside its holds.
func (a account) overflowsBy(amount uint64) bool {
	sum, carry := bits.Add64(a.balance, a.held, 0)
	sum, more := bits.Add64(sum, amount, 0)
	_, borrow := bits.Sub64(sum, a.drawn, 0)
	return carry+more > borrow
}
