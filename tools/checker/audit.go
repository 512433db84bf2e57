package main

import (
	"bytes"
	"fmt"
	"runtime"
	"sort"
	"sync"

	"google.golang.org/protobuf/proto"

	"tallyfold/checker/api"
)

// An answer is a request that a node served, with the version that it named.
type answer struct {
	method       string
	began, ended instant
	version      uint64
	fresh        bool
}

type sighting struct {
	began, ended instant
	*api.NodeStatus
}

// startedAfter gives a time before which the process did not run.
func (s *sighting) startedAfter() instant {
	return s.began - instant(s.GetProcess().GetUptimeSeconds()*float64(second))
}

func (s *sighting) sameProcess(other *sighting) bool {
	return s.GetProcess().GetPid() == other.GetProcess().GetPid()
}

// A diary holds what clients saw of one member, in the order in which their requests began.
type diary struct {
	answers   []answer
	sightings []sighting
	streamed  bool // Its history was compared at the end.
}

// An audit goes through a record in three steps. It builds the model from the streamed ledger,
// tests each exchange against the model, and then tests what depends on the order of events.
type audit struct {
	findings
	*record
	model   *model
	start   instant
	digests []hash // Of each version as it was streamed.

	testedCertificates sync.Map // By hash.

	mutex        sync.Mutex // Guards the rest while exchanges are tested.
	diaries      map[string]*diary
	batches      map[fingerprint]*batch
	unsent       map[fingerprint]place // The ledger's transactions that no submission has matched.
	unnumbered   map[fingerprint]int   // How often each ran.
	claimed      map[place]bool        // Where some call has been told that it made a transaction run.
	blocks       map[[2]uint64][]byte  // By term and version.
	refusals     map[string]int        // By cause.
	acknowledged highWater
}

func newAudit(recorded *record) *audit {
	a := &audit{
		record: recorded, model: newModel(&recorded.run),
		diaries: map[string]*diary{}, batches: map[fingerprint]*batch{},
		unsent: map[fingerprint]place{}, unnumbered: map[fingerprint]int{},
		claimed: map[place]bool{}, blocks: map[[2]uint64][]byte{}, refusals: map[string]int{},
	}
	a.start = a.timeOf("began")
	for _, member := range a.run.Members {
		a.diaries[member.Name] = &diary{}
	}
	return a
}

func runAudit(recorded *record) (*audit, error) {
	a := newAudit(recorded)
	if err := a.replayLedger(); err != nil {
		return nil, err
	}
	if err := a.testCalls(); err != nil {
		return nil, err
	}
	a.acknowledged.seal()
	for _, d := range a.diaries {
		sort.Slice(d.answers, func(i, j int) bool { return d.answers[i].began < d.answers[j].began })
		sort.Slice(d.sightings, func(i, j int) bool { return d.sightings[i].began < d.sightings[j].began })
	}
	for _, node := range a.run.nodes() {
		a.testLifecycle(node.Name)
		a.testDisks(node)
	}
	seen := a.calendar()
	for _, validator := range a.run.validators() {
		a.testHealing(validator.Name, seen)
		a.testBlankDisk(validator.Name)
	}
	a.testTerms()
	a.testQuorumDurable()
	a.testEnding()
	return a, nil
}

func (a *audit) testCalls() error {
	calls := make(chan *exchange, 256)
	var workers sync.WaitGroup
	for count := runtime.GOMAXPROCS(0); count > 0; count-- {
		workers.Add(1)
		go func() {
			defer workers.Done()
			for call := range calls {
				a.testCall(call)
			}
		}()
	}
	err := a.calls(func(call *exchange) { calls <- call })
	close(calls)
	workers.Wait()
	return err
}

// timeOf gives the time of one of the run's milestones, or zero.
func (a *audit) timeOf(event string) instant {
	if notes := a.notesOf("", event); len(notes) > 0 {
		return notes[0].Time
	}
	return 0
}

// A witness names who showed something and when, for a message.
type witness struct {
	node, what string
	seconds    float64
}

func (w witness) String() string { return fmt.Sprintf("at %.3f s, %s (%s)", w.seconds, w.node, w.what) }

func (a *audit) witness(node, what string, at instant) witness {
	return witness{node, what, a.secondsAt(at)}
}

func (a *audit) secondsAt(at instant) float64 { return float64(at-a.start) / float64(second) }

func (a *audit) decode(who witness, content []byte, message proto.Message) bool {
	err := proto.Unmarshal(content, message)
	return a.expect(recordComplete, err == nil, "%v: %v", who, err)
}

// inLedger says whether the model has a version that some node showed.
func (a *audit) inLedger(which check, who witness, version uint64) bool {
	return a.expect(which, version <= a.model.last(),
		"%v shows version %d, but the ledger ends at %d", who, version, a.model.last())
}

func (a *audit) testHeader(who witness, header []byte) {
	if version := versionIn(header); a.inLedger(oneRoot, who, version) {
		want := encodeHeader(a.model.versions[version].header)
		a.expect(oneRoot, bytes.Equal(header, want), "%v has another header for version %d", who, version)
	}
}

// A highWater answers what the highest version was before a time.
type highWater struct{ marks []mark }

type mark struct {
	at      instant
	version uint64
}

func (h *highWater) add(at instant, version uint64) { h.marks = append(h.marks, mark{at, version}) }

// seal comes after every add and before any question.
func (h *highWater) seal() {
	sort.Slice(h.marks, func(i, j int) bool { return h.marks[i].at < h.marks[j].at })
	for i := 1; i < len(h.marks); i++ {
		if h.marks[i].version < h.marks[i-1].version {
			h.marks[i].version = h.marks[i-1].version
		}
	}
}

func (h *highWater) before(at instant) uint64 {
	if count := sort.Search(len(h.marks), func(i int) bool { return h.marks[i].at >= at }); count > 0 {
		return h.marks[count-1].version
	}
	return 0
}
