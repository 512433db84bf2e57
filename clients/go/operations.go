package tallyfold

import (
	"crypto/ed25519"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"tallyfold.example/clients/go/api"
)

// An Operation is a transaction with no number. docs/reference/settlement.md says what each does.
type Operation = *api.Transaction

// Open opens an account of the unnamed asset.
func Open(account string, balance uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Open{
		Open: &api.Open{Account: account, Balance: balance}}}
}

// OpenAsset opens an account of a named asset.
func OpenAsset(account, asset string, balance uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_OpenAsset{
		OpenAsset: &api.OpenAsset{Account: account, Asset: asset, Balance: balance}}}
}

// Transfer moves money between two accounts of one asset.
func Transfer(from, to string, amount uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Transfer{
		Transfer: &api.Transfer{From: from, To: to, Amount: amount}}}
}

// Write puts and deletes records, all or none.
func Write(puts []*api.Write_Put, deletes ...string) Operation {
	return &api.Transaction{Operation: &api.Transaction_Write{
		Write: &api.Write{Puts: puts, Deletes: deletes}}}
}

// Hold reserves money until it is posted or voided.
func Hold(id, from, to string, amount uint64, expires time.Time) Operation {
	return &api.Transaction{Operation: &api.Transaction_Hold{
		Hold: &api.Hold{Id: id, From: from, To: to, Amount: amount, Expires: ledgerTime(expires)}}}
}

// Post pays an amount out of a hold, and returns the rest.
func Post(id, from, to string, amount uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Post{
		Post: &api.Post{Id: id, From: from, To: to, Amount: amount}}}
}

// Void returns all of a hold.
func Void(id, from, to string) Operation {
	return &api.Transaction{Operation: &api.Transaction_Void{
		Void: &api.Void{Id: id, From: from, To: to}}}
}

// SetOwner gives a prefix to some keys, of which a threshold must sign.
func SetOwner(prefix string, threshold uint64, keys ...ed25519.PublicKey) Operation {
	owner := &api.SetOwner{Prefix: prefix, Threshold: threshold}
	for _, key := range keys {
		owner.Keys = append(owner.Keys, key)
	}
	return &api.Transaction{Operation: &api.Transaction_Owner{Owner: owner}}
}

// Group makes all of its steps take effect, or none. Submit refuses one that holds another group.
func Group(reference string, steps ...Operation) Operation {
	group := &api.Group{Reference: reference}
	for _, operation := range steps {
		step := new(api.Group_Step)
		fields := step.ProtoReflect().Descriptor().Fields()
		operation.ProtoReflect().Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
			if field := fields.ByName(f.Name()); field != nil {
				step.ProtoReflect().Set(field, v)
			}
			return true
		})
		group.Steps = append(group.Steps, step)
	}
	return &api.Transaction{Operation: &api.Transaction_Group{Group: group}}
}

func ledgerTime(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }
