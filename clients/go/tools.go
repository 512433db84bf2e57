//go:build tools

package tallyfold

// Keeps the message generator in go.mod, at the version of the protobuf runtime.
import _ "google.golang.org/protobuf/cmd/protoc-gen-go"
