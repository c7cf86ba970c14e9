package frontend

import v1 "intentledger/api/intentledger/v1"

// grpcMessageBytes is the most that gRPC clients accept by default.
const grpcMessageBytes = 4 << 20

// fitGrants leaves the requests, which their caller has, out of a group's grants if gRPC would otherwise drop the answer.
// The caller would take the claims for refused, and checks would then make their calls.
func (r *request) fitGrants(group *v1.ClaimAllResponse) {
	if !r.grpc || group.SizeVT() <= grpcMessageBytes {
		return
	}
	for _, answer := range group.Claims {
		if answer.Granted {
			answer.Claim.Request, answer.Claim.PayloadsLeftOut = nil, true
		}
	}
}
