package main

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"

	ics23 "github.com/cosmos/ics23/go"
	"github.com/transparency-dev/merkle/proof"
	"github.com/transparency-dev/merkle/rfc6962"
	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

func (a *audit) testStateProof(who witness, key string, version uint64, encoded []byte) {
	root, decoded := a.model.versions[version].header.StateRoot, &ics23.CommitmentProof{}
	valid := decoded.Unmarshal(encoded) == nil
	if value := a.model.valueAt(key, version); value == nil {
		valid = valid && ics23.VerifyNonMembership(ics23.SmtSpec, root, decoded, []byte(key))
	} else {
		valid = valid && ics23.VerifyMembership(ics23.SmtSpec, root, decoded, []byte(key), value)
	}
	a.expect(proofsHold, valid, "%v gives a bad proof of %q at version %d", who, key, version)
}

func (a *audit) testInclusion(who witness, leaf []byte, index uint64, path [][]byte, header *api.Header) {
	hasher := rfc6962.DefaultHasher
	err := proof.VerifyInclusion(hasher, index, header.GetAccumulatorSize(), hasher.HashLeaf(leaf), path, header.GetAccumulatorRoot())
	a.expect(proofsHold, err == nil, "%v gives a bad proof of leaf %d in version %d", who, index, header.GetVersion())
}

func (a *audit) testTransactionProof(who witness, reply *api.GetTransactionReply, leaf []byte) {
	parent := a.model.versions[reply.Version-1].header
	index := parent.AccumulatorSize + 1 + uint64(reply.Index)
	same := bytes.Equal(reply.Leaf, leaf) && reply.LeafIndex == index && proto.Equal(reply.Parent, parent)
	a.expect(proofsHold, same, "%v proves another leaf than %d", who, index)
	a.testInclusion(who, leaf, index, reply.Path, a.model.versions[reply.Version].header)
	a.testConfirmation(who, reply.Version, reply.Confirmation)
}

func (a *audit) testConsistency(who witness, request *api.GetConsistencyRequest, reply *api.GetConsistencyReply) {
	a.testConfirmation(who, request.OlderVersion, reply.Older)
	a.testConfirmation(who, reply.Version, reply.Newer)
	older, newer := reply.Older.GetHeader(), reply.Newer.GetHeader()
	err := proof.VerifyConsistency(rfc6962.DefaultHasher, older.GetAccumulatorSize(), newer.GetAccumulatorSize(),
		reply.Path, older.GetAccumulatorRoot(), newer.GetAccumulatorRoot())
	a.expect(proofsHold, err == nil, "%v gives a bad proof from version %d to %d", who, request.OlderVersion, reply.Version)
}

func (a *audit) testConfirmation(who witness, version uint64, confirmation *api.Confirmation) {
	header, certificate := confirmation.GetHeader(), confirmation.GetCertificate()
	a.expect(proofsHold, header.GetVersion() == version, "%v confirms version %d for %d", who, header.GetVersion(), version)
	a.testHeader(who, encodeHeader(header))
	if certificate == nil && version == 0 {
		return
	}
	a.testCertificate(who, certificate)
	if certificate.GetHeader().GetVersion() != version {
		a.testInclusion(who, headerLeaf(header), header.GetAccumulatorSize(), confirmation.GetPath(), certificate.GetHeader())
	}
}

func voteMessage(certificate *api.Certificate) []byte {
	return append(append([]byte("tallyfold-vote-1"), encodeHeader(certificate.GetHeader())...), numberValue(certificate.GetTerm())...)
}

func (a *audit) testCertificate(who witness, certificate *api.Certificate) {
	encoded, _ := proto.Marshal(certificate)
	if _, tested := a.testedCertificates.LoadOrStore(sha256.Sum256(encoded), true); tested {
		return
	}
	header, validators := certificate.GetHeader(), a.model.epochAt(certificate.GetHeader().GetVersion()).keys
	message := voteMessage(certificate)
	signers := map[uint32]bool{}
	for _, vote := range certificate.GetVotes() {
		if int(vote.Validator) < len(validators) && ed25519.Verify(validators[vote.Validator], message, vote.Signature) {
			signers[vote.Validator] = true
		}
	}
	a.expect(certificatesHold, len(signers) >= quorumOf(len(validators)) && len(signers) == len(certificate.GetVotes()),
		"%v certifies version %d with %d good votes of %d", who, header.GetVersion(), len(signers), len(certificate.GetVotes()))
	a.testHeader(who, encodeHeader(header))
	a.testOneBlock(who, certificate.GetTerm(), header.GetVersion(), header.GetBlock())
}
