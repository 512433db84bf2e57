package main

// The canonical bytes of docs/reference/proofs.md.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"

	"tallyfold/checker/api"
)

type hash = [sha256.Size]byte

const headerBytes = 208

func appendString[T string | []byte](out []byte, text T) []byte {
	return append(binary.AppendUvarint(out, uint64(len(text))), text...)
}

func encodeHeader(header *api.Header) []byte {
	out := make([]byte, 0, headerBytes)
	for _, field := range [][]byte{
		header.GetLedger(), header.GetValidators(), numberValue(header.GetVersion()),
		header.GetParent(), header.GetBlock(), header.GetStateRoot(),
		header.GetAccumulatorRoot(), numberValue(header.GetAccumulatorSize()),
	} {
		out = append(out, field...)
	}
	return out
}

func versionIn(header []byte) uint64 {
	if len(header) != headerBytes {
		return 0
	}
	return numberIn(header[64:72])
}

func encodeTransaction(transaction *api.Transaction) []byte {
	out := make([]byte, 1, 64)
	if transaction != nil && transaction.Client != nil {
		out[0] = 0x80
		out = binary.AppendUvarint(appendString(out, transaction.GetClient()), transaction.GetSequence())
	}
	if change := transaction.GetChange(); change != nil {
		return appendList(appendList(append(begin(out, 4), memberRecord(change)...), change.Previous), change.Consents)
	}
	if tick := transaction.GetTick(); tick != nil {
		return appendNumbers(begin(out, 5), tick.Time)
	}
	if cover := transaction.GetCover(); cover != nil {
		return appendList(appendList(appendNumbers(begin(out, 6), cover.Count, cover.Expires), cover.Keys), cover.Signatures)
	}
	if group := transaction.GetGroup(); group != nil {
		return appendSteps(begin(out, 7, group.Reference), group.Steps)
	}
	if payment := transaction.GetPayment(); payment != nil {
		return appendSteps(appendNumbers(begin(out, 13, payment.Id), payment.KeepUntil), payment.Steps)
	}
	return appendOperation(out, transaction)
}

func appendSteps(out []byte, steps []*api.Group_Step) []byte {
	encoded := make([][]byte, len(steps))
	for i, step := range steps {
		encoded[i] = appendOperation([]byte{0}, step)
	}
	return appendList(out, encoded)
}

// begin puts the kind into the first byte, and appends the names that the fields start with.
func begin(out []byte, kind byte, names ...string) []byte {
	out[0] |= kind
	for _, name := range names {
		out = appendString(out, name)
	}
	return out
}

func appendNumbers(out []byte, numbers ...uint64) []byte {
	for _, number := range numbers {
		out = binary.AppendUvarint(out, number)
	}
	return out
}

func appendList(out []byte, items [][]byte) []byte {
	return append(appendNumbers(out, uint64(len(items))), bytes.Join(items, nil)...)
}

func appendOperation(out []byte, step operation) []byte {
	if open := step.GetOpen(); open != nil {
		return appendNumbers(begin(out, 1, open.Account), open.Balance)
	}
	if transfer := step.GetTransfer(); transfer != nil {
		return appendNumbers(begin(out, 2, transfer.From, transfer.To), transfer.Amount)
	}
	if open := step.GetOpenAsset(); open != nil {
		return appendNumbers(begin(out, 8, open.Account, open.Asset), open.Balance)
	}
	if hold := step.GetHold(); hold != nil {
		return appendNumbers(begin(out, 9, hold.Id, hold.From, hold.To), hold.Amount, hold.Expires)
	}
	if post := step.GetPost(); post != nil {
		return appendNumbers(begin(out, 10, post.Id, post.From, post.To), post.Amount)
	}
	if void := step.GetVoid(); void != nil {
		return begin(out, 11, void.Id, void.From, void.To)
	}
	if owner := step.GetOwner(); owner != nil {
		return append(begin(out, 12, owner.Prefix), ownerValue(owner.Threshold, owner.Keys)...)
	}
	if forget := step.GetForget(); forget != nil {
		return begin(out, 14, forget.Id)
	}
	if terms := step.GetTerms(); terms != nil {
		return appendString(appendNumbers(begin(out, 15, terms.Account), terms.Credit, uint64(terms.Block)), terms.Asset)
	}
	if closing := step.GetClose(); closing != nil {
		return begin(out, 16, closing.Account)
	}
	if declare := step.GetDeclare(); declare != nil {
		return appendNumbers(begin(out, 17, declare.Asset), declare.Scale)
	}
	if mint := step.GetMint(); mint != nil {
		return appendNumbers(begin(out, 18, mint.Asset, mint.To), mint.Amount)
	}
	if burn := step.GetBurn(); burn != nil {
		return appendNumbers(begin(out, 19, burn.Asset, burn.From), burn.Amount)
	}
	out[0] |= 3
	write := step.GetWrite()
	out = binary.AppendUvarint(out, uint64(len(write.GetPuts())))
	for _, put := range write.GetPuts() {
		out = appendString(appendString(out, put.Key), put.Value)
	}
	out = binary.AppendUvarint(out, uint64(len(write.GetDeletes())))
	for _, key := range write.GetDeletes() {
		out = appendString(out, key)
	}
	return out
}

// encodeLeaf gives a transaction's leaf in the accumulator, which holds all that it did.
func encodeLeaf(executed *api.ExecutedTransaction) []byte {
	events, writes := make([]byte, 0, 64), make([]byte, 0, 96)
	for _, event := range executed.GetEvents() {
		events = appendString(append(events, byte(event.Kind)), event.Name)
		if event.Kind != api.Event_KIND_PUT && event.Kind != api.Event_KIND_DELETED && event.Kind != api.Event_KIND_OWNED && event.Kind < api.Event_KIND_TERMS_SET {
			events = binary.AppendUvarint(events, event.Amount)
		}
	}
	for _, write := range executed.GetWriteSet() {
		writes = appendString(writes, write.Key)
		if write.Value == nil {
			writes = append(writes, 0)
		} else {
			writes = append(binary.AppendUvarint(writes, uint64(len(write.Value))+1), write.Value...)
		}
	}
	leaf := appendString(append(make([]byte, 0, 192), 1), encodeTransaction(executed.GetTransaction()))
	return appendString(appendString(appendString(leaf, encodeOutcome(executed)), events), writes)
}

func encodeOutcome(executed *api.ExecutedTransaction) (out []byte) {
	for i, outcome := range []api.Outcome{executed.GetOutcome(), executed.GetFirst()} {
		if outcome > api.Outcome_OUTCOME_CONFLICT {
			outcome--
		}
		if i == 0 || outcome != api.Outcome_OUTCOME_UNSPECIFIED {
			out = append(out, byte(outcome-1))
		}
	}
	if executed != nil && executed.Step != nil {
		out = appendNumbers(out, uint64(*executed.Step))
	}
	return out
}

func headerLeaf(header *api.Header) []byte { return append([]byte{0}, encodeHeader(header)...) }

func hashBlock(version uint64, parent []byte, transactions [][]byte) hash {
	out := binary.AppendUvarint(append(numberValue(version), parent...), uint64(len(transactions)))
	for _, transaction := range transactions {
		out = binary.AppendUvarint(out, uint64(len(transaction)))
	}
	for _, transaction := range transactions {
		out = append(out, transaction...)
	}
	return sha256.Sum256(out)
}

// A fingerprint stands for bytes of which there are too many to keep.
type fingerprint uint64

func fingerprintOf(content []byte) fingerprint {
	sum := sha256.Sum256(content)
	return fingerprint(numberIn(sum[:8]))
}
