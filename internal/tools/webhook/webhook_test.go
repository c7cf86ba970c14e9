package webhook

import "testing"

const secret = "whsec_MfKQ9r8GKYqrTwjUPD8ILPZIo2LaLaSw"

// The values are the example that Standard Webhooks' libraries test with.
func TestTheSignatureIsTheStandardOne(t *testing.T) {
	r, err := New("https://receiver.invalid/", secret)
	if err != nil {
		t.Fatal(err)
	}
	if got := r.sign("msg_p5jXN8AQM9LWM0D4loKWxJek", "1614265330", []byte(`{"test": 2432232314}`)); got != "v1,g0hM9SsE+OTPJTGt/tmIKtSyZlE3uFJELVlNIOLJ1OE=" {
		t.Errorf("it is %s", got)
	}
}

func TestUnsafeSettingsAreRefused(t *testing.T) {
	for _, c := range [][2]string{{"http://receiver.invalid/", secret}, {"receiver.invalid", secret}, {"https://receiver.invalid/", "c2hvcnQ="}, {"https://receiver.invalid/", ""}} {
		if _, err := New(c[0], c[1]); err == nil {
			t.Errorf("%q is taken", c)
		}
	}
}
