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
	return &api.Transaction{Operation: &api.Transaction_Group{
		Group: &api.Group{Reference: reference, Steps: asSteps(steps)}}}
}

// Payment is a group that runs once for its id, even if a step fails. A Payer makes these.
func Payment(id string, keepUntil time.Time, steps ...Operation) Operation {
	return &api.Transaction{Operation: &api.Transaction_Payment{
		Payment: &api.Payment{Id: id, KeepUntil: ledgerTime(keepUntil), Steps: asSteps(steps)}}}
}

// Forget frees a payment's id, once the time to keep it has passed.
func Forget(id string) Operation {
	return &api.Transaction{Operation: &api.Transaction_Forget{Forget: &api.Forget{Id: id}}}
}

// Terms replaces an account's credit limit and block. The asset may be empty if its issuer sends this.
func Terms(account, asset string, credit uint64, block api.Block) Operation {
	return &api.Transaction{Operation: &api.Transaction_Terms{
		Terms: &api.Terms{Account: account, Credit: credit, Block: block, Asset: asset}}}
}

// Close closes an account that has no balance, debt or hold, for good.
func Close(account string) Operation {
	return &api.Transaction{Operation: &api.Transaction_Close{Close: &api.Close{Account: account}}}
}

// Declare gives an asset a supply. The scale is how many digits follow its decimal point.
func Declare(asset string, scale uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Declare{
		Declare: &api.Declare{Asset: asset, Scale: scale}}}
}

// Mint issues more of a declared asset.
func Mint(asset, to string, amount uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Mint{
		Mint: &api.Mint{Asset: asset, To: to, Amount: amount}}}
}

// Burn takes some of a declared asset back.
func Burn(asset, from string, amount uint64) Operation {
	return &api.Transaction{Operation: &api.Transaction_Burn{
		Burn: &api.Burn{Asset: asset, From: from, Amount: amount}}}
}

func asSteps(operations []Operation) (steps []*api.Group_Step) {
	for _, operation := range operations {
		step := new(api.Group_Step)
		fields := step.ProtoReflect().Descriptor().Fields()
		operation.ProtoReflect().Range(func(f protoreflect.FieldDescriptor, v protoreflect.Value) bool {
			if field := fields.ByName(f.Name()); field != nil {
				step.ProtoReflect().Set(field, v)
			}
			return true
		})
		steps = append(steps, step)
	}
	return steps
}

func ledgerTime(t time.Time) uint64 { return uint64(max(t.UnixMilli(), 0)) }
