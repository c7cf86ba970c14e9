package main

import ("bufio";"context";"crypto/tls";"encoding/binary";"flag";"fmt";"math/rand/v2";"net";"net/http";"os";"os/exec";"runtime/debug";"runtime";"slices";"strconv";"strings";"sync";"sync/atomic";"time";"unsafe"
 "golang.org/x/sys/unix"
 v1 "intentledger/api/intentledger/v1"
 "intentledger/client"
 "intentledger/internal/common/duplex"
 "intentledger/internal/rigs/wayfarer/nodes"
 "intentledger/internal/server/socket"
 "intentledger/internal/server/wire"
 "intentledger/internal/server/xp"
 "intentledger/internal/tools/localcluster"
)
func must[T any](v T, err error) T { if err != nil { panic(err) }; return v }
type conn struct { c *socket.Conn; wmu sync.Mutex; buf []byte; live []*slot }
type slot struct { at v1.Attempt; route, steps, effects int; c *conn; token string; wait time.Duration; sent time.Duration; state int; pos int }
type stat struct { req, eff, p50, p99 []time.Duration; from int; cpu, dur time.Duration }
const tick = 100*time.Microsecond
var ( t0 time.Time; wheel [1<<17][]int32; cursor int64; slots []slot; conns []*conn; routes []*v1.Route; leader []int; cur *stat = &stat{}; errs = map[string]int{}; serial int; frame = make([]byte, 5, 1<<16); payload = make([]byte, 256); mu spin; sec []time.Duration; provs = []string{"card","air","hotel","agency"}; nn int)
func now() time.Duration { return time.Since(t0) }
func after(d time.Duration, i int) { k := max(int64((now()+d)/tick), cursor+1) % int64(len(wheel)); wheel[k] = append(wheel[k], int32(i)) }
func ms(a, b int) time.Duration { return time.Duration(a*1000+rand.IntN((b-a)*1000))*time.Microsecond }
func (c *conn) send(id int, op *v1.Op) { op.Id = uint64(id+1); m := v1.ExchangeRequest{Ops: []*v1.Op{op}, AllowsQuiet: true}; o := &ring[rn%len(ring)]; rn++; o.c = c; o.b = duplex.Seal(wire.Append(append(o.b[:0],0,0,0,0,0), &m, m.SizeVT())); out <- o }
type spin struct{ b atomic.Bool }
func (s *spin) Lock() { for s.b.Load() || !s.b.CompareAndSwap(false, true) {} }
func (s *spin) Unlock() { s.b.Store(false) }
type msg struct { c *conn; b []byte }
var ring [1<<13]msg; var rn int; var out = make(chan *msg, 1<<20)
func flush1() bool { select { case o := <-out: o.c.wmu.Lock(); o.c.c.TrySend(o.b); o.c.wmu.Unlock(); return true; default: return false } }
func flush() { for flush1() {} }
func (c *conn) Held() int { return 0 }
func (c *conn) Ended(err error) {}
func (c *conn) Receive(d []byte) error {
 mu.Lock(); defer mu.Unlock()
 c.buf = append(c.buf, d...); b := c.buf
 for len(b) >= 5 { n := 5+int(binary.BigEndian.Uint32(b[1:])); if len(b) < n { break }
  var m v1.ExchangeResponse
  if b[0] == 0 { m.UnmarshalVTUnsafe(b[5:n]) }
  for _, r := range m.Results { c.got(r) }
  b = b[n:] }
 c.buf = c.buf[:copy(c.buf, b)]; return nil
}
func (c *conn) poll(p int) { c.send(1<<30+p, &v1.Op{Request: &v1.Op_PollChores{PollChores: &v1.PollChoresRequest{Provider: provs[p], WaitMs: uint32(100000+rand.IntN(100000)), HeedsSearchOnly: true}}}) }
const ( begin = iota; claim; mark; commit; finish )
func (c *conn) got(r *v1.Result) {
 i := int(r.Id-1)
 if e := r.GetError(); e != nil { errs[strings.Clone(e.Message[:min(12,len(e.Message))])]++; if i < len(slots) { after(ms(50,100), i) }; return }
 if i >= len(slots) { return }
 s := &slots[i]; w := now()-s.sent; s.wait += w; cur.req = append(cur.req, w)
 switch s.state {
 case begin: s.at.Epoch = r.GetBegin().Attempt.Epoch; s.pos = len(c.live); c.live = append(c.live, s); s.effects = rand.IntN(3); s.state = claim; if s.effects == 0 { s.state = finish }; after(ms(2000,7400), i)
 case claim: s.token = strings.Clone(r.GetClaim().Claim.Token); if rand.IntN(10) < 4 { s.state = mark; act(i); return }; fallthrough
 case mark: s.state = commit; after(ms(1000,3000), i)
 case commit: cur.eff = append(cur.eff, s.wait); sec = append(sec, s.wait); s.wait = w; s.effects--; if s.effects > 0 { s.state = claim; act(i); return }; fallthrough
 case finish: l := c.live[len(c.live)-1]; c.live[s.pos], l.pos = l, s.pos; c.live = c.live[:len(c.live)-1]; s.state = begin; s.steps--; after(ms(0,20), i)
 }
}
func act(i int) {
 serial++
 if i >= len(slots) { c := conns[i-len(slots)]; after(ms(1500,1600), i); if len(c.live) == 0 { return }
  as := make([]*v1.Attempt, 0, 32); for _, s := range c.live { if now()-s.sent > 0 { as = append(as, &s.at) } }
  if len(as) > 0 { c.send(1<<31+serial, &v1.Op{Request: &v1.Op_Renew{Renew: &v1.RenewRequest{Attempts: as}}}) }; return }
 s := &slots[i]; s.sent = now()
 switch s.state {
 case begin:
  if s.steps <= 0 { s.steps = 3+rand.IntN(5); if s.at.Task == "" { s.steps = 1+rand.IntN(5) }; s.at.Task = "t"+strconv.Itoa(serial); s.route = v1.FindRoute(routes, s.at.Task) }
  s.c = conns[rand.IntN(len(conns)/nn)*nn+leader[s.route]]; s.at.Step = "a0-s"+strconv.Itoa(s.steps); s.wait = 0
  s.c.send(i, &v1.Op{Request: &v1.Op_Begin{Begin: &v1.BeginRequest{Task: s.at.Task, Step: s.at.Step, AttemptId: "0123456789abcdef", LeaseMs: 5000}}})
 case claim: s.c.send(i, &v1.Op{Request: &v1.Op_Claim{Claim: &v1.ClaimRequest{Attempt: &s.at, ClaimId: strconv.Itoa(s.effects), Intent: &v1.Intent{Kind: "lodging", Subject: s.at.Step+strconv.Itoa(s.effects)}, Provider: provs[i%4], Request: payload, Decisions: []*v1.Decision{{Key: "plan", Value: payload}}}}})
 case mark: s.c.send(i, &v1.Op{Request: &v1.Op_Mark{Mark: &v1.MarkRequest{Attempt: &s.at, Token: s.token, Read: true}}})
 case commit: s.c.send(i, &v1.Op{Request: &v1.Op_Commit{Commit: &v1.CommitRequest{Attempt: &s.at, Token: s.token, Receipt: payload, Finish: s.effects == 1}}})
  if o := &slots[rand.IntN(len(slots))]; serial%5 == 0 && o.c != nil { o.c.send(1<<31+serial, &v1.Op{Request: &v1.Op_ListEffects{ListEffects: &v1.ListEffectsRequest{Task: o.at.Task}}}) }
 case finish: s.c.send(i, &v1.Op{Request: &v1.Op_Finish{Finish: &v1.FinishRequest{Attempt: &s.at}}})
 }
}
func q(l []time.Duration, p float64) float64 { if len(l) == 0 { return 0 }; slices.Sort(l); return l[int(float64(len(l)-1)*p)].Seconds()*1000 }
func main() {
 bin := flag.String("bin", "/tmp/team/scratch/round/bin/il", ""); dir := flag.String("dir", "/dev/shm/round", ""); rate := flag.Int("rate", 6000, ""); d := flag.Duration("d", 20*time.Second, ""); down := flag.Bool("down", false, ""); hook := flag.String("hook", "", ""); flag.Parse()
 variants := flag.Args(); if len(variants) == 0 { variants = []string{"-"} }; xp.Set(variants[0])
 cpus := must(nodes.ReserveCPUs(3, 2)); tmp := must(os.MkdirTemp(*dir, "x")); defer os.RemoveAll(tmp); ctx := context.Background()
 cl := must(localcluster.Start(ctx, localcluster.Options{Dir: tmp, Binary: *bin, Secure: true, BasePort: map[bool]int{true: 10000}[os.Getenv("TEAM_ME") != ""], CPUs: func(i int) []int { return cpus[i] }})); defer cl.Stop()
 o := client.Options{Addrs: cl.Addrs(), Key: cl.Credentials.Key, CAFile: cl.Credentials.CAFile}
 l := must(client.New(o)); for _, p := range provs { must(0, l.SetProvider(ctx, client.Provider{Name: p})) }; l.Close()
 nn = 3; if *down { cl.Nodes[2].Pause(); nn = 2 }
 set := must(socket.NewSet(socket.Pace{CheckEvery: time.Hour})); sleeper := must(socket.NewSleeper())
 conns = make([]*conn, 2000*nn); var wg sync.WaitGroup
 for g := range 6 { wg.Go(func() { for i := g; i < len(conns); i += 6 {
  c := socket.New(must(net.Dial("tcp", cl.Nodes[i%nn].Addr))); s := tls.Client(c, &tls.Config{InsecureSkipVerify: true, CurvePreferences: []tls.CurveID{tls.X25519}})
  fmt.Fprintf(s, "POST /intentledger.v1.Stream/Exchange HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nConnection: Upgrade\r\nUpgrade: %s\r\nContent-Type: %s\r\n\r\n", o.Key, duplex.Protocol, duplex.ContentType)
  must(http.ReadResponse(bufio.NewReaderSize(s, 256), nil)); c.Start(s); conns[i] = &conn{c: c}; must(0, set.Watch(c, conns[i])) } }) }
 wg.Wait(); o.Addrs = o.Addrs[:1]
 routes = must(nodes.Routes(ctx, o)); for _, r := range routes { leader = append(leader, int(r.Leader-1)) }
 for i, c := range conns { if i%nn == i/nn%nn { c.poll(i/nn%4) } }
 debug.SetGCPercent(-1); { var ps [][]byte; for range *rate*int(d.Seconds()+10)/3500 { p := make([]byte, 16<<20); for i := 0; i < len(p); i += 4096 { p[i] = 1 }; ps = append(ps, p) }; clear(ps); runtime.GC() }
 slots = make([]slot, *rate*67/10); t0 = time.Now()
 for i := range slots { after(ms(0,6700), i) }; for i := range conns { after(ms(0,1500), len(slots)+i) }
 cpu := func() (t time.Duration) { for _, n := range cl.Nodes { var ts unix.Timespec; unix.ClockGettime(int32(^n.Pid()<<3|2), &ts); t += time.Duration(ts.Nano()) }; return }
 alloc := func() (r [3]float64) { b, _ := exec.Command("bash", "-c", `curl -s 127.0.0.1:11000/debug/pprof/heap?debug=1 | awk '/^# (TotalAlloc|Mallocs|NumGC) /{print $4}'`).Output(); fmt.Sscan(string(b), &r[0], &r[1], &r[2]); return }
 var a0 [3]float64
 stats := make([]stat, len(variants)); warm := 10*time.Second; next, turn := warm, 0; var c0, at time.Duration; var line []string
 time.AfterFunc(warm-time.Second, func() { a0 = alloc(); if *hook != "" { time.Sleep(2*time.Second); c := exec.Command("bash", "-c", *hook); c.Env = append(os.Environ(), fmt.Sprint("PID=", cl.Nodes[0].Pid())); c.Stdout, c.Stderr = os.Stdout, os.Stderr; c.Run() } })
 go func() { for { set.Attend(sleeper); if set.Read() == 0 { flush1() } } }()
 for range runtime.GOMAXPROCS(0)-2 { go func() { for { flush1() } }() }; runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)+1)
 for now() < warm+*d+time.Millisecond {
  for cursor >= int64(now()/tick) {}; mu.Lock()
  for k := 0; cursor < int64(now()/tick) && k < 3; k++ { cursor++; w := &wheel[cursor%int64(len(wheel))]; for _, i := range *w { act(int(i)) }; *w = (*w)[:0] }
  if now() >= next { if l := cur.req[cur.from:]; len(variants) > 1 && turn > 0 && len(l) > 50 { l = l[len(l)/8:]; var some []time.Duration; for i := 0; i < len(l); i += 1+len(l)/1500 { some = append(some, l[i]) }; slices.Sort(some); cur.p50 = append(cur.p50, some[len(some)/2]); cur.p99 = append(cur.p99, some[len(some)*99/100]) }; cur.from = len(cur.req); c := cpu(); cur.cpu += c-c0; cur.dur += now()-at; c0, at = c, now(); v := turn%len(variants); if turn/len(variants)%2 == 1 { v = len(variants)-1-v }; cur = &stats[v]; xp.Set(variants[v]); turn++; next += time.Second; if len(variants) > 1 { next -= 750*time.Millisecond; sec = sec[:0] }; line = append(line, fmt.Sprintf("%.0f", q(sec, .99))); sec = sec[:0] }
  mu.Unlock(); flush()
 }
 mu.Lock(); a1 := alloc(); el := d.Seconds()+1
 for i, s := range stats { var sum time.Duration; for _, w := range s.req { sum += min(w, 50*time.Millisecond) }
  fmt.Printf("%s %.0f/s %.2fc %.0fus 50:%.1f m:%.1f 90:%.1f 99:%.0f %.0f", variants[i], float64(len(s.eff))/s.dur.Seconds(), s.cpu.Seconds()/s.dur.Seconds(), s.cpu.Seconds()*1e6/float64(len(s.eff)), q(s.req, .5), sum.Seconds()*1000/float64(len(s.req)), q(s.req, .9), q(s.req, .99), q(s.req, .997))
  fmt.Printf(" usual %.1f %.1f", q(s.p50,.5), q(s.p99,.5))
  if len(stats) == 1 { fmt.Printf(" | effect p50 %.1f p99 %.1f\n%v", q(s.eff, .5), q(s.eff, .99), line[1:]) }; fmt.Println() }
 fmt.Printf("n0: %.1f MB/s, %.0f k allocs/s, %.0f GCs; errors %v\n", (a1[0]-a0[0])/el/1e6, (a1[1]-a0[1])/el/1e3, a1[2]-a0[2], errs)
 exec.Command("cp", cl.Nodes[0].LogFile, "/tmp/team/scratch/round/n0.log").Run()
 for _, n := range cl.Nodes { n.Kill() }
 _ = unsafe.Sizeof(0)
}
