package main

import (
	"bytes"
	"strings"
)

const storeCount = 22

// damagedStores names the stores of a node in which a bit was flipped before a time. The damage may
// lie unnoticed for as long as a scrub takes, and an old image can bring it back.
func (r *record) damagedStores(node string, before instant) (stores []string) {
	for _, damage := range r.notesOf(node, "damaged") {
		if damage.Time <= before && damage.Store != "" {
			stores = append(stores, damage.Store)
		}
	}
	return stores
}

// blamesDamage says whether a complaint names a store that was damaged on purpose, or is about the
// interrupted repair of one.
func (r *record) blamesDamage(found *note, complaint string) bool {
	for _, store := range r.damagedStores(found.Node, found.Time) {
		if strings.Contains(complaint, store) || strings.Contains(complaint, "an earlier repair") {
			return true
		}
	}
	return false
}

// heldVersion gives a disk's commit point. While a validator restores, its vote log holds that (A2).
func heldVersion(disk *note) uint64 {
	if disk.Header != nil {
		return versionIn(disk.Header)
	}
	_, version := promisesIn(disk.VoteLog)
	return version
}

func promisesIn(log [][]voteFrame) (term, version uint64) {
	for _, generation := range log {
		for _, frame := range generation {
			if frame.Term > term {
				term = frame.Term
			}
			if versionIn(frame.Header) > version {
				version = versionIn(frame.Header)
			}
		}
	}
	return term, version
}

func (a *audit) testDisks(node member) {
	var term, version uint64 // What its vote log is known to have held.
	for _, found := range a.notesOf(node.Name, "disk", "verified", "complaint", "disk-replaced", "damaged") {
		who := a.witness(node.Name, found.Event, found.Time)
		if found.Header != nil {
			a.testHeader(who, found.Header)
		}
		switch found.Event {
		case "verified":
			a.expect(storesWhole, found.Error == "", "%v: %s", who, found.Error)
		case "complaint":
			a.expect(storesWhole, a.blamesDamage(found, found.Error), "%v: %s", who, found.Error)
		case "disk":
			a.testStores(who, found)
			for _, generation := range found.VoteLog {
				a.testVotes(who, generation)
			}
			nowTerm, nowVersion := promisesIn(found.VoteLog)
			a.expect(votesConsistent, nowTerm >= term && nowVersion >= version,
				"%v has term %d and version %d in its vote log, after %d and %d", who, nowTerm, nowVersion, term, version)
			term, version = nowTerm, nowVersion
		default:
			if found.Event == "disk-replaced" || found.Store == "votes" {
				term, version = 0, 0
			}
		}
	}
}

func (a *audit) testStores(who witness, disk *note) {
	if !a.expect(storesWhole, disk.Error == "" || a.blamesDamage(disk, disk.Error), "%v: %s", who, disk.Error) || disk.Error != "" {
		return
	}
	if disk.Header == nil {
		a.expect(storesWhole, disk.Phase == "empty" || disk.Phase == "restoring", "%v is %s, with no commit point", who, disk.Phase)
		return
	}
	a.expect(storesWhole, len(disk.Stores) == storeCount, "%v has %d stores", who, len(disk.Stores))
	marker := versionIn(disk.Header)
	for name, version := range disk.Stores {
		a.expect(storesWhole, version != nil && *version == marker || a.blamesDamage(disk, name),
			"%v cannot bring %s to version %d", who, name, marker)
	}
}

// testOneBlock takes every vote and certificate. One stub holds a term, so even different
// validators vote for one block in it.
func (a *audit) testOneBlock(who witness, term, version uint64, block []byte) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	key := [2]uint64{term, version}
	if a.blocks[key] == nil {
		a.blocks[key] = block
	}
	a.expect(votesConsistent, bytes.Equal(a.blocks[key], block), "%v has a second block for version %d in term %d", who, version, term)
}

// testVotes takes one generation of a vote log. Its first frame sums up earlier ones, whose parents
// a later term may have replaced, so only the votes after that frame must chain.
func (a *audit) testVotes(who witness, frames []voteFrame) {
	var granted uint64
	voted := map[uint64]loggedVote{}
	for index, frame := range frames {
		if frame.Header != nil {
			a.testHeader(who, frame.Header)
		}
		for _, vote := range frame.Votes {
			a.testOneBlock(who, vote.Term, vote.Version, vote.Block)
			if index > 0 {
				a.expect(votesConsistent, vote.Term >= granted, "%v votes in term %d after granting %d", who, vote.Term, granted)
				parent := voted[vote.Version-1]
				chains := parent.Term == vote.Term && bytes.Equal(parent.Block, vote.Parent) ||
					vote.Version-1 <= a.model.last() && bytes.Equal(a.model.versions[vote.Version-1].header.Block, vote.Parent)
				a.expect(votesConsistent, chains, "%v votes for version %d in term %d without its parent", who, vote.Version, vote.Term)
			}
			voted[vote.Version] = vote
		}
		a.expect(votesConsistent, frame.Term >= granted, "%v lowers its term from %d to %d", who, granted, frame.Term)
		granted = frame.Term
	}
}

// blackouts gives each note that found the last validator without power, before any had started.
func (a *audit) blackouts() (moments []*note) {
	validators, dark := map[string]bool{}, map[string]bool{}
	for _, validator := range a.run.validators() {
		validators[validator.Name] = true
	}
	for _, noted := range a.notesOf("", "fault-end", "start") {
		if noted.Event == "start" {
			delete(dark, noted.Node)
		} else if noted.Kind == "blackout" && validators[noted.Node] {
			if dark[noted.Node] = true; len(dark) == len(validators) {
				moments = append(moments, noted)
			}
		}
	}
	return moments
}

// testQuorumDurable looks at the disks each time that everything has lost power, and at the end.
func (a *audit) testQuorumDurable() {
	moments := a.blackouts()
	if verified := a.notesOf("", "verified"); len(verified) >= len(a.run.nodes()) {
		moments = append(moments, verified[len(verified)-1])
	}
	for _, down := range moments {
		acknowledged, holders := a.acknowledged.before(down.Time), 0
		for _, validator := range a.run.validators() {
			held := uint64(0)
			for _, disk := range a.notesOf(validator.Name, "disk") {
				if disk.Time <= down.Time {
					held = heldVersion(disk)
				}
			}
			if held >= acknowledged {
				holders++
			}
		}
		a.expect(quorumDurable, holders >= a.run.quorum(),
			"at %.3f s, only %d validators hold version %d, which was acknowledged", a.secondsAt(down.Time), holders, acknowledged)
	}
}
