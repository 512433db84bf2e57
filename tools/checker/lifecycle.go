package main

import (
	"math"
	"sort"
)

const forever instant = math.MaxInt64

// A node could leave a state and return to it between two looks that are further apart than this.
const longestUnseen = 2 * second

// A span is a time during which a fault lasted.
type span struct {
	node, kind string
	from, to   instant
}

func (r *record) faults(node string) (spans []span) {
	open := map[[2]string]int{}
	for _, noted := range r.notesOf(node, "fault", "fault-end") {
		key := [2]string{noted.Node, noted.Kind}
		if index, found := open[key]; found {
			spans[index].to = noted.Time
			delete(open, key)
		}
		if noted.Event == "fault" {
			open[key] = len(spans)
			spans = append(spans, span{noted.Node, noted.Kind, noted.Time, forever})
		}
	}
	return spans
}

func anyBetween(notes []*note, from, to instant) bool {
	for _, noted := range notes {
		if from <= noted.Time && noted.Time <= to {
			return true
		}
	}
	return false
}

func (a *audit) testLifecycle(node string) {
	seen := a.diaries[node]
	for _, given := range seen.answers {
		if known := a.acknowledged.before(given.began); given.fresh {
			a.expect(readsFresh, given.version >= known, "%v answers at version %d after %d was acknowledged",
				a.witness(node, given.method, given.began), given.version, known)
		}
	}
	for _, look := range seen.sightings {
		if known := a.acknowledged.before(look.startedAfter()); look.State == "serving" {
			a.expect(startsCaughtUp, look.GetVersion() >= known, "%v serves version %d, but started after %d was acknowledged",
				a.witness(node, "status", look.began), look.GetVersion(), known)
		}
	}
	a.testSilence(node)
	a.testHalts(node)
	for _, life := range a.livesOf(node) {
		a.testCommitPoint(node, life)
		a.testHistory(node, life)
	}
}

// testSilence looks between each two statuses that show one process in the same closed state.
func (a *audit) testSilence(node string) {
	answers, looks := a.diaries[node].answers, a.diaries[node].sightings
	for i := range looks {
		first := &looks[i]
		if !contains([]string{"starting", "syncing", "stranded", "halting", "halted"}, first.State) {
			continue
		}
		next := sort.Search(len(looks), func(j int) bool { return looks[j].began > first.ended })
		if next == len(looks) {
			return
		}
		last := &looks[next]
		brief := last.ended-first.began <= longestUnseen
		if last.State != first.State || !last.sameProcess(first) || !brief {
			continue
		}
		a.expect(silentUnlessServing, last.Counters["votes_cast"] == first.Counters["votes_cast"],
			"%v votes while %s", a.witness(node, "status", first.ended), first.State)
		from := sort.Search(len(answers), func(j int) bool { return answers[j].began >= first.ended })
		for ; from < len(answers) && answers[from].began < last.began; from++ {
			a.expect(silentUnlessServing, answers[from].ended > last.began,
				"%v answers while %s", a.witness(node, answers[from].method, answers[from].began), first.State)
		}
	}
}

func (a *audit) testHalts(node string) {
	faults, clears := a.faults(node), a.notesOf(node, "clear-halt", "resync", "disk-replaced")
	var halted *sighting // The first look at the present halt.
	looks := a.diaries[node].sightings
	for i := range looks {
		look := &looks[i]
		who := a.witness(node, "status", look.began)
		if look.State == "halted" && halted == nil {
			halted = look
			deserved := false
			for _, fault := range faults {
				deserved = deserved || fault.kind == "wrong-execution" && fault.from <= look.ended && look.began <= fault.to
			}
			a.expect(haltsRightly, deserved, "%v halts needlessly: %v", who, look.Halt.GetMessage())
		}
		if look.State == "serving" && halted != nil && look.began > halted.ended {
			// A look may meet the halt just after the operator has asked for it to be cleared.
			cleared := anyBetween(clears, halted.began-longestUnseen, look.ended)
			a.expect(haltsRightly, cleared, "%v serves, though its halt was never cleared", who)
			halted = nil
		}
	}
}

// livesOf gives the spans in which a node kept its data. One ends when the disk is replaced or a
// resync is asked for, and the next begins when the node has come back to serving.
func (a *audit) livesOf(node string) []span {
	lives := []span{{to: forever}}
	for _, loss := range a.notesOf(node, "disk-replaced", "resync") {
		if current := &lives[len(lives)-1]; loss.Time < current.from {
			lives = lives[:len(lives)-1]
		} else {
			current.to = loss.Time
		}
		lives = append(lives, span{from: a.servesAgainAt(node, loss.Time), to: forever})
	}
	return lives
}

func (a *audit) servesAgainAt(node string, loss instant) instant {
	var before *sighting
	looks := a.diaries[node].sightings
	for i := range looks {
		look := &looks[i]
		returned := before == nil || before.State != "serving" || !before.sameProcess(look)
		if look.began > loss && look.State == "serving" && returned {
			return look.began
		}
		before = look
	}
	return forever
}

func (a *audit) testCommitPoint(node string, life span) {
	within := func(began, ended instant) bool { return life.from <= began && ended <= life.to }
	// A status may trail its own process's reads by a moment, so those count once it has gone.
	var reported, shown highWater
	seen := a.diaries[node]
	for _, given := range seen.answers {
		if within(given.began, given.ended) {
			shown.add(given.ended, given.version)
		}
	}
	for _, look := range seen.sightings {
		if within(look.began, look.ended) {
			reported.add(look.ended, look.GetVersion())
			shown.add(look.ended, look.GetVersion())
		}
	}
	var disks []*note
	for _, disk := range a.notesOf(node, "disk") {
		if within(disk.Time, disk.Time) && disk.Error == "" {
			disks = append(disks, disk)
			reported.add(disk.Time, versionIn(disk.Header))
			shown.add(disk.Time, versionIn(disk.Header))
		}
	}
	reported.seal()
	shown.seal()

	test := func(who witness, version, earlier uint64) {
		a.expect(commitPointKept, version >= earlier, "%v is at version %d after showing %d", who, version, earlier)
	}
	for _, look := range seen.sightings {
		if who := a.witness(node, "status", look.began); look.Version != nil && within(look.began, look.ended) {
			test(who, *look.Version, reported.before(look.began))
			test(who, *look.Version, shown.before(look.startedAfter()))
		}
	}
	for _, disk := range disks {
		// A follower that has begun to fetch a snapshot keeps no trace of its commit point.
		if disk.Header != nil || len(disk.VoteLog) > 0 && !contains(a.damagedStores(node, disk.Time), "votes") {
			test(a.witness(node, "disk", disk.Time), heldVersion(disk), shown.before(disk.Time))
		}
	}
}

func (a *audit) testTerms() {
	holders := map[uint64]*sighting{}
	for _, stub := range a.run.withRole("stub") {
		looks := a.diaries[stub.Name].sightings
		for i := range looks {
			look := &looks[i]
			if look.State != "ordering" {
				continue
			}
			if holders[look.Term] == nil {
				holders[look.Term] = look
			}
			holder := holders[look.Term]
			a.expect(termsUnique, holder.Name == look.Name && holder.sameProcess(look),
				"%v orders in term %d, as another process of %s did", a.witness(stub.Name, "status", look.began), look.Term, holder.Name)
		}
	}
}

func (a *audit) testEnding() {
	a.made[noCrash].Add(int64(len(a.run.Members) + len(a.notesOf("", "start"))))
	for _, crash := range a.notesOf("", "crash") {
		a.fail(noCrash, "%v: %s", a.witness(crash.Node, "process", crash.Time), crash.Error)
	}
	for _, trouble := range a.notesOf("", "harness-error") {
		a.fail(recordComplete, "%v: %s", a.witness(trouble.Node, "harness", trouble.Time), trouble.Error)
	}
	a.expect(recordComplete, a.timeOf("ended") != 0, "the run did not end")
	a.expect(recordComplete, a.acknowledged.before(forever) > 0, "nothing was acknowledged")

	a.made[onlySubmitted].Add(a.made[followsContract].Load() - int64(len(a.digests)))
	for _, where := range a.unsent {
		a.fail(onlySubmitted, "no client sent the transaction at %v", where)
	}
	for _, sent := range a.batches {
		if sent.retried {
			a.expect(converges, sent.acknowledged != 0 || sent.pruned, "a batch that was due at %.3f s was never acknowledged", a.secondsAt(sent.due))
		}
	}
	a.expect(converges, a.timeOf("gave-up") == 0, "the nodes did not all serve one version in time")
	last := a.acknowledged.before(forever)
	for _, node := range a.run.nodes() {
		seen, final := a.diaries[node.Name], sighting{}
		if count := len(seen.sightings); count > 0 {
			final = seen.sightings[count-1]
		}
		if a.expect(converges, final.GetState() == "serving" && final.GetVersion() >= last,
			"%s ends %q at version %d of %d: %s", node.Name, final.GetState(), final.GetVersion(), last, final.GetReason()) {
			a.expect(converges, seen.streamed, "%s would not stream its history at the end", node.Name)
		}
		verified := anyBetween(a.notesOf(node.Name, "verified"), a.timeOf("healed"), forever)
		a.expect(recordComplete, verified, "%s's final stores were not verified: add the notes of `chaos collect`", node.Name)
	}
}
