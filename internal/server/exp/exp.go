package exp

import (
	"os"
	"strings"
	"time"
)

var all = strings.Split(os.Getenv("EXP"), ",")

func On(c byte) bool {
	return strings.IndexByte(all[int(time.Now().Unix()/3)%len(all)], c) >= 0
}
