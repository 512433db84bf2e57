package main

import "sort"

// No vote leads its voter's commit point by more than this (A2).
const leadVersions = 32

func (s *sighting) shows(gauge string, level uint64) bool {
	shown, found := s.Gauges[gauge]
	return found && shown == level
}

// nextLook gives the first look at the same process that began after one had ended.
func nextLook(looks []sighting, look *sighting) *sighting {
	next := sort.Search(len(looks), func(i int) bool { return looks[i].began > look.ended })
	if next == len(looks) || !looks[next].sameProcess(look) {
		return nil
	}
	return &looks[next]
}

// A calendar holds what the members' statuses show of terms and epochs.
type calendar struct {
	terms   highWater         // Those that a quorum had granted.
	epochs  highWater         // Those whose handover some member held.
	epochOf map[uint64]uint64 // By term.
}

func (a *audit) calendar() *calendar {
	seen := &calendar{epochOf: map[uint64]uint64{}}
	for _, diary := range a.diaries {
		for _, look := range diary.sightings {
			seen.epochs.add(look.ended, look.Epoch)
			if look.State == "ordering" {
				seen.terms.add(look.ended, look.Term)
				seen.epochOf[look.Term] = look.Epoch
			}
		}
	}
	seen.terms.seal()
	seen.epochs.seal()
	return seen
}

// testHealing judges a validator that has voted or served by what healing must have left behind
// (A8, A16), whatever it says of itself. A status is gathered piece by piece, so the next is judged.
func (a *audit) testHealing(node string, seen *calendar) {
	looks, resyncs := a.diaries[node].sightings, a.notesOf(node, "resync")
	for i := range looks {
		first := &looks[i]
		next := nextLook(looks, first)
		if next == nil {
			continue
		}
		a.testUnhealedSilence(node, first, next, seen)
		if first.State != "serving" && first.Counters["votes_cast"] == 0 {
			continue
		}
		who, started := a.witness(node, "status", first.began), first.startedAfter()
		known := a.acknowledged.before(started)
		if term := seen.terms.before(started); term > 0 && next.State == "serving" {
			// Nobody votes in a term whose epoch has ended, so a healer need not close it (M5.1).
			closed := next.Term > term || next.Term == term && next.Epoch > seen.epochOf[term]
			rejoined := next.Term == term && next.GetVersion() >= known+leadVersions
			a.expect(healsFirst, closed || rejoined,
				"%v takes part in term %d at version %d, but started after a stub held term %d and %d was acknowledged",
				who, next.Term, next.GetVersion(), term, known)
		}
		if next.Version != nil && !anyBetween(resyncs, started, next.ended) {
			a.expect(healsFirst, *next.Version >= known, "%v takes part at version %d, but started after %d was acknowledged", who, *next.Version, known)
		}
	}
}

// testUnhealedSilence looks between two statuses in which a validator says that it has not healed.
func (a *audit) testUnhealedSilence(node string, first, next *sighting, seen *calendar) {
	if !first.shows("healed", 0) || !next.shows("healed", 0) || next.ended-first.began > longestUnseen {
		return
	}
	// A process that lives through a handover heals again, and meanwhile goes on serving (M5.1).
	crossed := seen.epochs.before(first.startedAfter()) < next.Epoch
	if crossed && first.Epoch != next.Epoch {
		return // It may have healed between the two, before the earlier epoch ended.
	}
	who := a.witness(node, "status", first.ended)
	a.expect(healsFirst, next.Counters["votes_cast"] == first.Counters["votes_cast"], "%v votes before it has healed", who)
	if crossed && first.State == "serving" {
		return // It answers as a follower does, by a quorum of others that have healed (A5, A7).
	}
	a.expect(healsFirst, first.State != "serving" || next.State != "serving", "%v serves before it has healed", who)
	answers := a.diaries[node].answers
	from := sort.Search(len(answers), func(i int) bool { return answers[i].began >= first.ended })
	for ; from < len(answers) && answers[from].began < next.began; from++ {
		a.expect(healsFirst, answers[from].ended > next.began, "%v answers before it has healed", who)
	}
}

// blankAround says whether the looks on both sides of a time found a validator's disk blank.
func (a *audit) blankAround(node string, at instant) bool {
	looks := a.diaries[node].sightings
	after := sort.Search(len(looks), func(i int) bool { return looks[i].began > at })
	return 0 < after && after < len(looks) && looks[after-1].ended <= at &&
		looks[after-1].shows("blank", 1) && looks[after].shows("blank", 1)
}

// testBlankDisk asks who could vouch for the ledger when a blank validator was last seen so. If a
// quorum's disks were blank, too few were left, and only a permit can have let it heal (A9).
func (a *audit) testBlankDisk(node string) {
	var blank *sighting
	looks, permits := a.diaries[node].sightings, a.notesOf("", "permit")
	for i := range looks {
		look := &looks[i]
		if look.shows("blank", 1) {
			blank = look
		} else if blank != nil && look.shows("healed", 1) {
			blanks := 1
			for _, other := range a.run.validators() {
				if other.Name != node && a.blankAround(other.Name, blank.began) {
					blanks++
				}
			}
			a.expect(healsFirst, blanks < a.run.quorum() || anyBetween(permits, blank.startedAfter(), look.ended),
				"%v has healed with no permit, though %d disks were blank", a.witness(node, "status", look.began), blanks)
			blank = nil
		}
	}
}
