package main

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

func (a *audit) testCall(call *exchange) {
	who := a.witness(call.node, call.method, call.began)
	if !a.expect(recordComplete, a.diaries[call.node] != nil, "%v is no member", who) {
		return
	}
	if !call.ok() && call.method != "GetStatus" {
		a.testRefusal(who, call)
	}
	switch call.method {
	case "Submit":
		a.testSubmission(who, call)
	case "Digests":
		a.testDigests(who, call)
	case "GetStatus":
		a.testStatus(who, call)
	case "GetBatch":
		testRead(a, who, call, &api.GetBatchRequest{}, &api.GetBatchReply{}, a.testBatch)
	case "GetAccount":
		testRead(a, who, call, &api.GetAccountRequest{}, &api.GetAccountReply{}, a.testAccount)
	case "GetRecord":
		testRead(a, who, call, &api.GetRecordRequest{}, &api.GetRecordReply{}, a.testRecord)
	case "GetStatement":
		testRead(a, who, call, &api.GetStatementRequest{}, &api.GetStatementReply{}, a.testStatement)
	case "GetTransaction":
		testRead(a, who, call, &api.GetTransactionRequest{}, &api.GetTransactionReply{}, a.testTransaction)
	case "GetReceipt":
		testRead(a, who, call, &api.GetReceiptRequest{}, &api.GetReceiptReply{}, a.testReceipt)
	case "GetHeader":
		testRead(a, who, call, &api.GetHeaderRequest{}, &api.GetHeaderReply{}, a.testHeaderReply)
	case "GetConsistency":
		testRead(a, who, call, &api.GetConsistencyRequest{}, &api.GetConsistencyReply{}, a.testConsistency)
	default:
		a.fail(recordComplete, "%v is an unknown call", who)
	}
}

// A node may always refuse, but two causes make a claim that can be tested.
func (a *audit) testRefusal(who witness, call *exchange) {
	switch request := (&api.GetTransactionRequest{}); {
	case call.code == "corrupt":
		damaged := a.blamesDamage(&note{Node: call.node, Time: call.ended}, call.message)
		a.expect(storesWhole, damaged, "%v met damage that nobody did: %s", who, call.message)
	case call.code == "not_found":
		absent := call.method == "GetTransaction" && a.decode(who, call.request, request) &&
			a.model.at(place{request.Version, request.Index}) == nil
		a.expect(readsMatch, absent, "%v wrongly says: %s", who, call.message)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.refusals[call.code]++
}

func (a *audit) testStatus(who witness, call *exchange) {
	status := &api.NodeStatus{}
	if !call.ok() || !a.decode(who, call.reply, status) {
		return
	}
	if status.Version != nil {
		a.expect(oneRoot, status.GetVersion() == status.Header.GetVersion(), "%v shows another version's header", who)
		a.testHeader(who, encodeHeader(status.Header))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	seen := a.diaries[call.node]
	seen.sightings = append(seen.sightings, sighting{call.began, call.ended, status})
}

func (a *audit) noteAnswer(call *exchange, version uint64, fresh bool) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if seen := a.diaries[call.node]; seen != nil {
		seen.answers = append(seen.answers, answer{call.method, call.began, call.ended, version, fresh})
	}
}

type versioned interface {
	proto.Message
	GetVersion() uint64
}

// testRead does what every read needs, and leaves the contents to `test`.
func testRead[Request, Reply versioned](a *audit, who witness, call *exchange, request Request, reply Reply, test func(witness, Request, Reply)) {
	if !call.ok() || !a.decode(who, call.request, request) || !a.decode(who, call.reply, reply) {
		return
	}
	message := request.ProtoReflect()
	field := message.Descriptor().Fields().ByName("version")
	fresh := field.HasPresence() && !message.Has(field)
	a.noteAnswer(call, reply.GetVersion(), fresh)
	a.expect(readsMatch, fresh || reply.GetVersion() == request.GetVersion(),
		"%v answers for version %d at %d", who, request.GetVersion(), reply.GetVersion())
	if a.inLedger(readsMatch, who, reply.GetVersion()) {
		test(who, request, reply)
	}
}

func stateKey(key *api.Key) string {
	switch name := key.GetName().(type) {
	case *api.Key_Account:
		return "a/" + name.Account
	case *api.Key_Record:
		return "r/" + name.Record
	}
	return "c/" + key.GetClient()
}

// shows says whether an entry is what the API makes of a stored value.
func shows(entry *api.Entry, key string, value []byte) bool {
	if value == nil || !entry.GetFound() {
		return value == nil && !entry.GetFound() && entry.GetContent() == nil
	}
	switch content := entry.Content.(type) {
	case *api.Entry_Balance:
		held := accountIn(value)
		return key[0] == 'a' && content.Balance == held.balance && entry.Asset == held.asset && proto.Equal(entry.Standing, held.standing())
	case *api.Entry_Sequence:
		return key[0] == 'c' && content.Sequence == numberIn(value)
	case *api.Entry_Value:
		return key[0] == 'r' && bytes.Equal(content.Value, value[1:])
	}
	return false
}

func (a *audit) testEntry(who witness, key string, version uint64, entry *api.Entry, proved bool) {
	value := a.model.valueAt(key, version)
	if !a.holds(readsMatch, shows(entry, key, value)) {
		a.fail(readsMatch, "%v gives {%.80s} for %q at version %d, where the model has %.40x", who, entry.String(), key, version, value)
	}
	if proved {
		a.testStateProof(who, key, version, entry.GetProof())
	}
}

func (a *audit) testAccount(who witness, request *api.GetAccountRequest, reply *api.GetAccountReply) {
	a.testEntry(who, "a/"+request.Account, reply.Version, reply.Entry, request.Prove)
	if request.Prove {
		a.testConfirmation(who, reply.Version, reply.Confirmation)
	}
}

func (a *audit) testRecord(who witness, request *api.GetRecordRequest, reply *api.GetRecordReply) {
	a.testEntry(who, "r/"+request.Key, reply.Version, reply.Entry, request.Prove)
	if request.Prove {
		a.testConfirmation(who, reply.Version, reply.Confirmation)
	}
}

func (a *audit) testBatch(who witness, request *api.GetBatchRequest, reply *api.GetBatchReply) {
	if !a.expect(readsMatch, len(reply.Entries) == len(request.Keys), "%v gives %d entries for %d keys", who, len(reply.Entries), len(request.Keys)) {
		return
	}
	var pooled, money uint64
	for i, key := range request.Keys {
		a.testEntry(who, stateKey(key), reply.Version, reply.Entries[i], request.Prove)
		if a.model.isPooled(key.GetAccount()) {
			pooled, money = pooled+1, money+reply.Entries[i].GetBalance()
		}
	}
	// A batch asks for all of the pool or none of it.
	if want := a.model.versions[reply.Version].poolMoney; pooled > 0 {
		a.expect(moneyConserved, money == want, "%v shows %d in a pool of %d at version %d", who, money, want, reply.Version)
	}
	if request.Prove {
		a.testConfirmation(who, reply.Version, reply.Confirmation)
	}
}

// A statement may list a write that changed nothing. It may not skip a change above its floor.
func (a *audit) testStatement(who witness, request *api.GetStatementRequest, reply *api.GetStatementReply) {
	key, above := stateKey(request.Key), reply.Version+1
	listed := map[uint64]bool{}
	for _, entry := range reply.Changes {
		if !a.expect(readsMatch, entry.Version < above, "%v lists version %d out of order", who, entry.Version) {
			return
		}
		a.testEntry(who, key, entry.Version, entry.Entry, false)
		above, listed[entry.Version] = entry.Version, true
	}
	changes := a.model.changes[key]
	for i := countUpTo(changes, reply.Version) - 1; i >= 0; i-- {
		version := changes[i].version
		if version <= reply.Floor || reply.NextVersion != nil && version <= *reply.NextVersion {
			return
		}
		unchanged := bytes.Equal(changes[i].value, a.model.valueAt(key, version-1))
		if !a.expect(readsMatch, listed[version] || unchanged, "%v omits the change to %q in version %d", who, key, version) {
			return
		}
	}
}

func (a *audit) testTransaction(who witness, request *api.GetTransactionRequest, reply *api.GetTransactionReply) {
	where, leaf := place{reply.Version, request.Index}, encodeLeaf(reply.Executed)
	ran := a.model.at(where)
	same := ran != nil && ran.leaf == fingerprintOf(leaf) && reply.Index == request.Index &&
		int(reply.TransactionCount) == len(a.model.versions[reply.Version].transactions)
	if a.expect(readsMatch, same, "%v gives another transaction for %v", who, where) && request.Prove {
		a.testTransactionProof(who, reply, leaf)
	}
}

func (a *audit) testReceipt(who witness, request *api.GetReceiptRequest, reply *api.GetReceiptReply) {
	var want *api.Receipt
	if where, used := a.model.receiptOf(request.Client, request.Sequence); used && where.version <= reply.Version {
		want = &api.Receipt{Version: where.version, Index: where.index, Outcome: a.model.at(where).outcome, First: a.model.at(where).first, Step: a.model.at(where).step}
	}
	a.expect(readsMatch, proto.Equal(reply.Receipt, want), "%v gives {%v} for {%v}, not {%v}", who, reply.Receipt, request, want)
}

func (a *audit) testHeaderReply(who witness, _ *api.GetHeaderRequest, reply *api.GetHeaderReply) {
	a.testConfirmation(who, reply.Version, reply.Confirmation)
}
