package main

import (
	"math"
	"sort"
)

type checkResult struct {
	Name     string   `json:"name"`
	Promises string   `json:"-"`
	Claim    string   `json:"-"`
	Made     int64    `json:"made"`
	Failed   int      `json:"failed"`
	Examples []string `json:"examples,omitempty"`
}

type summary struct {
	Violations   int     `json:"violations"`
	Seed         uint64  `json:"seed"`
	Validators   int     `json:"validators"`
	Followers    int     `json:"followers"`
	Seconds      float64 `json:"seconds"` // Of load and faults, until healing began.
	OfferedRate  float64 `json:"offered_per_second"`
	Rate         float64 `json:"acknowledged_per_second"`
	Transactions int     `json:"transactions"`
	Versions     uint64  `json:"versions"`
	Reads        int     `json:"reads"`
	MedianMs     float64 `json:"p50_ms"`
	TailMs       float64 `json:"p99_ms"`
	PauseMs      float64 `json:"longest_pause_ms"`
	// In microseconds since 1970, to compare with when a fault was undone.
	PauseEnded instant `json:"longest_pause_ended_us"`
	// From when every fault was undone until every node served the last version.
	SettleSeconds float64 `json:"settle_seconds"`
	// Nodes that were seen to answer from sealed files, and to hold some on a cold volume.
	SealedNodes int `json:"sealed_nodes"`
	ColdNodes   int `json:"cold_nodes"`
	// Statuses of a node that had not healed, without which the check of healing sees little.
	UnhealedLooks int            `json:"unhealed_looks"`
	Epoch         uint64         `json:"epoch"`
	Faults        map[string]int `json:"faults"` // Counted once for each member struck.
	Refusals      map[string]int `json:"refusals"`
	Checks        []checkResult  `json:"checks"`
}

func rounded(number float64) float64 { return math.Round(number*10) / 10 }

func summarize(a *audit) *summary {
	healing := a.timeOf("healing")
	s := &summary{
		Seed: a.run.Seed, Validators: len(a.run.validators()), Followers: len(a.run.withRole("follower")),
		OfferedRate: a.run.Rate, Versions: a.model.last(), Faults: map[string]int{}, Refusals: a.refusals,
	}
	if healing > a.start {
		s.Seconds = rounded(a.secondsAt(healing))
	}
	if converged := a.timeOf("converged"); converged != 0 {
		s.SettleSeconds = rounded(a.secondsAt(converged) - a.secondsAt(a.timeOf("healed")))
	}
	batches, inTime := a.acknowledgedBatches(), 0
	for i, sent := range batches {
		s.Transactions += sent.size
		if sent.acknowledged <= healing {
			inTime += sent.size
		}
		pause := rounded(float64(sent.acknowledged-batches[max(i-1, 0)].acknowledged) / 1000)
		if pause > s.PauseMs {
			s.PauseMs, s.PauseEnded = pause, sent.acknowledged
		}
	}
	s.Rate = math.Round(float64(inTime) / math.Max(s.Seconds, 0.1))
	s.MedianMs, s.TailMs = latencyMs(batches, 0.5), latencyMs(batches, 0.99)
	for _, seen := range a.diaries {
		for _, given := range seen.answers {
			if given.method != "Submit" && given.method != "Subscribe" {
				s.Reads++
			}
		}
	}
	for _, fault := range a.faults("") {
		s.Faults[fault.kind]++
	}
	for _, seen := range a.diaries {
		s.noteReached(seen.sightings)
	}
	for which, texts := range checkTexts {
		s.Violations += a.failed[which]
		s.Checks = append(s.Checks, checkResult{
			texts.name, texts.promises, texts.claim, a.made[which].Load(), a.failed[which], a.examples[which],
		})
	}
	return s
}

func (s *summary) noteReached(looks []sighting) {
	sealed, cold := 0, 0
	for _, look := range looks {
		if look.Counters["sealed_reads"] > 0 {
			sealed = 1
		}
		if look.GetStorage().GetColdBytes() > 0 {
			cold = 1
		}
		if look.Role == "validator" && look.shows("healed", 0) {
			s.UnhealedLooks++
		}
		if look.Epoch > s.Epoch {
			s.Epoch = look.Epoch
		}
	}
	s.SealedNodes += sealed
	s.ColdNodes += cold
}

// acknowledgedBatches gives them in the order of their acknowledgements.
func (a *audit) acknowledgedBatches() (batches []*batch) {
	for _, sent := range a.batches {
		if sent.acknowledged != 0 {
			batches = append(batches, sent)
		}
	}
	sort.Slice(batches, func(i, j int) bool { return batches[i].acknowledged < batches[j].acknowledged })
	return batches
}

// latencyMs gives a quantile over transactions, each timed from when its batch's first was due.
func latencyMs(batches []*batch, quantile float64) float64 {
	sorted, total := append([]*batch(nil), batches...), 0
	wait := func(sent *batch) instant { return sent.acknowledged - sent.due }
	sort.Slice(sorted, func(i, j int) bool { return wait(sorted[i]) < wait(sorted[j]) })
	for _, sent := range sorted {
		total += sent.size
	}
	left := quantile * float64(total)
	for _, sent := range sorted {
		if left -= float64(sent.size); left <= 0 {
			return rounded(float64(wait(sent)) / 1000)
		}
	}
	return 0
}
