// Package wire holds the messages that nodes exchange and store.
package wire

import (
	"fmt"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

// Errorf returns the result of an operation that failed.
func Errorf(code connect.Code, format string, args ...any) *v1.Result {
	return Failed(&v1.Error{Code: uint32(code), Message: fmt.Sprintf(format, args...)})
}

// Failed wraps an error as a result.
func Failed(err *v1.Error) *v1.Result {
	return &v1.Result{Response: &v1.Result_Error{Error: err}}
}

// ForOp wraps a client's operation as a command.
func ForOp(namespace string, op *v1.Op) *Command {
	return &Command{Namespace: namespace, Kind: &Command_Op{Op: op}}
}

// Encode marshals a message. Generated code cannot fail at that.
func Encode(m interface{ MarshalVT() ([]byte, error) }) []byte {
	data, err := m.MarshalVT()
	if err != nil {
		panic(err)
	}
	return data
}
