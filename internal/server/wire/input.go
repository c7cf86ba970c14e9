package wire

import v1 "intentledger/api/intentledger/v1"

// statesInput reports whether an operation is a Begin with an input, which an earlier leader would not compare.
func statesInput(op *v1.Op) bool { return len(op.GetBegin().GetInput()) > 0 }
