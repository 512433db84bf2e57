package web

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
)

// A right includes those below it.
type right int

const (
	anyone right = iota
	reader
	payer
)

var (
	tokenFiles = []struct {
		name  string
		right right
	}{{"read.tokens", reader}, {"pay.tokens", payer}}
	tokenForm = regexp.MustCompile(`^[A-Za-z0-9._~+/=-]{32,}$`)
)

// Callers are known by their bearer tokens. Any goroutine may call it.
type Callers struct {
	directory string
	rights    atomic.Pointer[map[[sha256.Size]byte]right] // By hash, so that a lookup's time shows nothing.
}

// LoadCallers reads a directory's files of tokens. It makes each that is missing, with one new token.
func LoadCallers(directory string) (*Callers, error) {
	for _, file := range tokenFiles {
		path := filepath.Join(directory, file.name)
		if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) {
			continue
		}
		token := make([]byte, 32)
		if _, err := rand.Read(token); err != nil {
			return nil, err
		}
		if err := os.WriteFile(path+".new", []byte(hex.EncodeToString(token)+"\n"), 0o600); err != nil {
			return nil, err
		}
		if err := os.Rename(path+".new", path); err != nil {
			return nil, err
		}
	}
	c := &Callers{directory: directory}
	return c, c.Reload()
}

// Reload changes nothing if it fails. Each line has a token, and # begins a comment.
func (c *Callers) Reload() error {
	rights := map[[sha256.Size]byte]right{}
	for _, file := range tokenFiles {
		path := filepath.Join(c.directory, file.name)
		content, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		for i, line := range strings.Split(strings.TrimPrefix(string(content), byteOrderMark), "\n") {
			token, _, _ := strings.Cut(line, "#")
			if token = strings.TrimSpace(token); tokenForm.MatchString(token) {
				rights[sha256.Sum256([]byte(token))] = file.right
			} else if token != "" {
				return fmt.Errorf("%s, line %d: a token is 32 or more ASCII letters, digits or ._~+/=-", path, i+1)
			}
		}
	}
	c.rights.Store(&rights)
	return nil
}

func (c *Callers) admit(r *http.Request, needed right) error {
	scheme, token, _ := strings.Cut(r.Header.Get("Authorization"), " ")
	switch held := (*c.rights.Load())[sha256.Sum256([]byte(token))]; {
	case needed == anyone:
		return nil
	case held == anyone || !strings.EqualFold(scheme, "Bearer"):
		return &problem{http.StatusUnauthorized, "unauthenticated", "Authorization", "must be Bearer and a listed token"}
	case held < needed:
		return &problem{http.StatusForbidden, "denied", "Authorization", "has a token that may only read"}
	}
	return nil
}
