package main

import (
	"bytes"
	"crypto/sha256"
	"sort"
)

func hashPair(tag byte, left, right hash) hash {
	message := [65]byte{tag}
	copy(message[1:], left[:])
	copy(message[33:], right[:])
	return sha256.Sum256(message[:])
}

// An accumulator is the right edge of an RFC 6962 tree: one peak for each set bit of its size.
type accumulator struct {
	size  uint64
	peaks []hash
}

func (a *accumulator) add(leaf []byte) {
	peak := sha256.Sum256(append([]byte{0}, leaf...))
	for carry := a.size; carry%2 == 1; carry /= 2 {
		last := len(a.peaks) - 1
		peak, a.peaks = hashPair(1, a.peaks[last], peak), a.peaks[:last]
	}
	a.peaks = append(a.peaks, peak)
	a.size++
}

func (a *accumulator) root() hash {
	if a.size == 0 {
		return sha256.Sum256(nil)
	}
	root := a.peaks[len(a.peaks)-1]
	for i := len(a.peaks) - 2; i >= 0; i-- {
		root = hashPair(1, a.peaks[i], root)
	}
	return root
}

// A subtree of the sparse state tree is nil if empty, and a leaf if it has a path.
type subtree struct {
	hash        hash
	path        *hash
	left, right *subtree
}

func (s *subtree) root() hash {
	if s == nil {
		return hash{}
	}
	return s.hash
}

// An edit puts a leaf at a path, or with a nil leaf removes what is there.
type edit struct {
	path *hash
	leaf *subtree
}

func newEdit(key string, value []byte) edit {
	path := sha256.Sum256([]byte(key))
	if value == nil {
		return edit{path: &path}
	}
	return edit{&path, &subtree{hash: hashPair(0, path, sha256.Sum256(value)), path: &path}}
}

// edited gives the tree after the edits, whose paths must differ. It reuses the old tree's nodes.
func (s *subtree) edited(edits []edit) *subtree {
	sort.Slice(edits, func(a, b int) bool { return bytes.Compare(edits[a].path[:], edits[b].path[:]) < 0 })
	return s.apply(edits, 0)
}

func (s *subtree) apply(edits []edit, depth int) *subtree {
	switch {
	case len(edits) == 0:
		return s
	case len(edits) == 1 && (s == nil || s.path != nil && *s.path == *edits[0].path):
		return edits[0].leaf
	case s == nil:
		s = &subtree{}
	case s.path != nil && turnsRight(s.path, depth):
		s = &subtree{right: s}
	case s.path != nil:
		s = &subtree{left: s}
	}
	split := sort.Search(len(edits), func(i int) bool { return turnsRight(edits[i].path, depth) })
	if depth < 3 && len(edits) > 200 {
		left := make(chan *subtree)
		go func(old *subtree) { left <- old.apply(edits[:split], depth+1) }(s.left)
		s.right = s.right.apply(edits[split:], depth+1)
		s.left = <-left
	} else {
		s.left, s.right = s.left.apply(edits[:split], depth+1), s.right.apply(edits[split:], depth+1)
	}
	switch {
	case s.left == nil && (s.right == nil || s.right.path != nil):
		return s.right
	case s.right == nil && s.left.path != nil:
		return s.left
	}
	s.hash = hashPair(1, s.left.root(), s.right.root())
	return s
}

func turnsRight(path *hash, depth int) bool { return path[depth/8]&(0x80>>(depth%8)) != 0 }
