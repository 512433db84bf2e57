package main

import (
	"crypto/sha256"
	"strings"

	"tallyfold/checker/api"
)

// A streamedVersion is one version as a node sent it.
type streamedVersion struct {
	source       *exchange
	header       *api.Header
	transactions []*api.ExecutedTransaction
	digest       hash
}

// replayLedger builds the model from the streamed transactions alone, and compares all the rest.
func (a *audit) replayLedger() (err error) {
	versions := make(chan *streamedVersion, 64)
	go func() {
		defer close(versions)
		next, digest := &streamedVersion{}, sha256.New()
		err = a.ledger(func(streamed *exchange) {
			part := &api.VersionPart{}
			a.decode(a.witness(streamed.node, "stream", streamed.ended), streamed.reply, part)
			digest.Write(streamed.reply)
			next.transactions = append(next.transactions, part.Transactions...)
			if part.Last {
				next.source, next.header = streamed, part.Header
				digest.Sum(next.digest[:0])
				versions <- next
				next, digest = &streamedVersion{}, sha256.New()
			}
		})
	}()
	for version := range versions {
		a.replayVersion(version)
	}
	return err
}

func (a *audit) replayVersion(streamed *streamedVersion) {
	number, source := streamed.header.GetVersion(), streamed.source
	who := a.witness(source.node, "stream", source.ended)
	if !a.expect(followsContract, number == uint64(len(a.digests)), "%v sent version %d for %d", who, number, len(a.digests)) {
		return
	}
	a.digests = append(a.digests, streamed.digest)
	a.noteAnswer(source, number, false)
	if number > 0 {
		block := make([]*api.Transaction, len(streamed.transactions))
		for index, executed := range streamed.transactions {
			block[index] = executed.Transaction
		}
		a.model.append(block)
		a.compareTransactions(who, number, streamed.transactions)
		a.testMoney(who, number, streamed.transactions)
	}
	a.testHeader(who, encodeHeader(streamed.header))
}

func (a *audit) compareTransactions(who witness, version uint64, streamed []*api.ExecutedTransaction) {
	for index, executed := range streamed {
		where := place{version, uint32(index)}
		ran := a.model.at(where)
		if !a.holds(followsContract, fingerprintOf(encodeLeaf(executed)) == ran.leaf) {
			a.fail(followsContract, "%v has {%v} at %v, where the model's outcome is %v", who, executed, where, ran.outcome)
		}
		if index == 0 && executed.Transaction.GetTick() != nil {
			continue // The stub made it.
		}
		if executed.Transaction.GetChange() != nil && executed.Outcome == api.Outcome_OUTCOME_OK {
			continue // The model has checked that the operators signed it.
		}
		if a.run.Injects || strings.HasPrefix(strings.TrimPrefix(executed.Transaction.GetClient(), "/"), a.run.Prefix) {
			a.unsent[ran.transaction] = where
		}
		// A cover is sent again with its batch, and its other copies must fail.
		failedCover := executed.Transaction.GetCover() != nil && executed.Outcome != api.Outcome_OUTCOME_OK
		if executed.Transaction.GetClient() == "" && !failedCover {
			a.unnumbered[ran.transaction]++
		}
	}
}

// testMoney uses the node's own writes, so it does not rest on the model's execution. Its sums wrap
// around, which hides nothing but an error of exactly 2^64.
func (a *audit) testMoney(who witness, version uint64, streamed []*api.ExecutedTransaction) {
	var opened, gained uint64
	written := map[string][]byte{}
	for _, executed := range streamed {
		if executed.Outcome == api.Outcome_OUTCOME_OK {
			for _, step := range stepsOf(executed.Transaction) {
				opened += minted(step)
			}
		}
		for _, write := range executed.WriteSet {
			written[string(write.Key)] = write.Value
		}
	}
	unbacked := map[string]uint64{} // By declared asset: what its accounts gained, less what its supply did.
	for key, value := range written {
		before := a.model.valueAt(key, version-1)
		switch key[:min(len(key), 2)] {
		case "h/":
			gained += numberIn(value) - numberIn(before)
		case "s/":
			unbacked[key[2:]] -= numberIn(value) - numberIn(before)
		case "a/":
			now, then := accountIn(value), accountIn(before)
			net := now.balance - now.drawn - then.balance + then.drawn
			if gained += net; now.declared {
				unbacked[now.asset] += net + now.held - then.held
			}
		}
	}
	for asset, amount := range unbacked {
		a.expect(moneyConserved, amount == 0, "%v has %d of %q beyond its supply in version %d", who, int64(amount), asset, version)
	}
	a.expect(moneyConserved, gained == opened, "%v makes %d out of nothing in version %d", who, int64(gained-opened), version)
}

func minted(step operation) uint64 {
	return step.GetOpen().GetBalance() + step.GetOpenAsset().GetBalance() + step.GetMint().GetAmount() - step.GetBurn().GetAmount()
}

// testDigests compares a node's final history with the stream that the model has checked.
func (a *audit) testDigests(who witness, call *exchange) {
	request := &api.SubscribeRequest{}
	if !a.decode(who, call.request, request) || !a.inLedger(sameHistory, who, request.GetToVersion()) {
		return
	}
	version := request.GetFromVersion()
	for rest := call.reply; len(rest) >= sha256.Size; rest, version = rest[sha256.Size:], version+1 {
		same := version < uint64(len(a.digests)) && *(*hash)(rest) == a.digests[version]
		a.expect(sameHistory, same, "%v streams another version %d", who, version)
	}
	if call.ok() {
		a.expect(sameHistory, version == request.GetToVersion()+1, "%v ends its stream before version %d", who, version)
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.diaries[call.node].streamed = true
	}
}
