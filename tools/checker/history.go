package main

// A holding is the versions that a node was seen to have.
type holding struct{ floor, newest uint64 }

// windowOf gives how many versions a node is configured to keep, or zero if it keeps them all.
func (r *record) windowOf(node string) (versions uint64) {
	for _, verified := range r.notesOf(node, "verified") {
		versions = verified.Window
	}
	return versions
}

// testHistory follows a node through one life, in which nobody asked it to give anything up (H1).
func (a *audit) testHistory(node string, life span) {
	window := a.windowOf(node)
	var held *holding
	looks := a.diaries[node].sightings
	for i := range looks {
		look := &looks[i]
		if look.began < life.from || life.to < look.ended || look.State != "serving" || look.Storage == nil {
			continue
		}
		now := &holding{look.Storage.GetFloor(), look.GetVersion()}
		if held != nil {
			// A status is gathered piece by piece, so its floor may be newer than its version.
			newest := versionAfter(looks[i+1:], look, a.model.last())
			lost := held.newest
			if now.floor <= lost {
				lost = now.floor - 1
			}
			a.expect(historyKept, now.floor <= held.floor || window > 0 && lost+window <= newest,
				"%v has given up versions %d to %d", a.witness(node, "status", look.began), held.floor, lost)
		}
		held = now
	}
	if window > 0 {
		return
	}
	hadData := false
	for _, disk := range a.notesOf(node, "disk") {
		if life.from <= disk.Time && disk.Time <= life.to && disk.Error == "" {
			a.expect(historyKept, disk.Header != nil || !hadData, "%v has discarded its stores", a.witness(node, "disk", disk.Time))
			hadData = disk.Header != nil
		}
	}
}

// versionAfter gives a version that a node had not passed by the end of a look.
func versionAfter(later []sighting, look *sighting, last uint64) uint64 {
	for i := range later {
		if later[i].began > look.ended && later[i].State == "serving" {
			return later[i].GetVersion()
		}
	}
	return last
}
