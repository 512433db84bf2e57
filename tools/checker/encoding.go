package main

// The canonical bytes of docs/reference/proofs.md.

import (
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
	if open := transaction.GetOpen(); open != nil {
		out[0] |= 1
		return binary.AppendUvarint(appendString(out, open.Account), open.Balance)
	}
	if transfer := transaction.GetTransfer(); transfer != nil {
		out[0] |= 2
		return binary.AppendUvarint(appendString(appendString(out, transfer.From), transfer.To), transfer.Amount)
	}
	out[0] |= 3
	write := transaction.GetWrite()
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
		if event.Kind <= api.Event_KIND_CREDITED {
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
	leaf = append(leaf, 1, byte(executed.GetOutcome()-1))
	return appendString(appendString(leaf, events), writes)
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
