package tallyfold

import (
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/BurntSushi/toml"
)

// A Member is a validator or a follower, as the genesis or the followers file lists it.
type Member struct {
	Name        string
	Address     string
	Certificate string // PEM.
	PublicKey   string `toml:"public_key"` // Ed25519, in hex.
	Cards       bool   // Whether that key may announce a new address or certificate.
}

// A Network says whom a client trusts, where it connects, and who it is.
type Network struct {
	Ledger     string
	Validators []Member        // All of them, in the order of the genesis.
	Endpoints  []Member        // The nodes to ask.
	Identity   tls.Certificate // Needed unless the nodes let anyone read.
	Cards      [][]byte        // Any that the members have signed.
}

// LoadNetwork reads genesis.toml and, where they exist, followers.toml, members.cards and client/.
func LoadNetwork(directory string) (Network, error) {
	in := func(name string) string { return filepath.Join(directory, name) }
	genesis := struct {
		Ledger    string
		Validator []Member
	}{Ledger: "tallyfold-dev"}
	if _, err := toml.DecodeFile(in("genesis.toml"), &genesis); err != nil {
		return Network{}, fail(ErrInvalid, "%s: %v", in("genesis.toml"), err)
	}
	var followers struct{ Follower []Member }
	_, followersErr := toml.DecodeFile(in("followers.toml"), &followers)
	identity, identityErr := tls.LoadX509KeyPair(in("client/tls.crt"), in("client/tls.key"))
	cards, cardsErr := os.ReadFile(in("members.cards"))
	for name, err := range map[string]error{
		"followers.toml": followersErr, "client": identityErr, "members.cards": cardsErr,
	} {
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Network{}, fail(ErrInvalid, "%s: %v", in(name), err)
		}
	}
	network := Network{
		Ledger: genesis.Ledger, Validators: genesis.Validator, Identity: identity,
		Endpoints: append(followers.Follower, genesis.Validator...),
	}
	for _, line := range strings.Fields(string(cards)) {
		if card, err := hex.DecodeString(line); err == nil {
			network.Cards = append(network.Cards, card)
		}
	}
	return network, nil
}
