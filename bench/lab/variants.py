m='internal/server/memory/collect.go'
ed(m,('defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(collector.cores))','''v := tl.Pick(); defer tl.Time(tl.Collect, v)()
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(collector.cores + []int{0,0,1,1,2,1,0,0,0}[v]))
	defer tl.Begin(v)()'''),
('// startMarking lowers','''func init() { if len(tl.Variants) > 0 && tl.Name == "n0" { go func() { time.Sleep(time.Duration(tl.Env("FROM",45))*time.Second); for { time.Sleep(900*time.Millisecond); collect(readHeap()) } }() } }
// startMarking lowers'''),
('percent = debug.SetGCPercent(int(100 * garbage / (h.live + h.stacks + 4*mib)))','percent = debug.SetGCPercent(int(100 * garbage / (h.live + h.stacks + 4*mib))/2)'),
('debug.SetGCPercent(min(percent, int(float64(percent)*float64(garbage+garbage/6)/float64(room))))','_ = room; debug.SetGCPercent(percent)'))
s=over[os.path.abspath(h+'sockets.go')]; t=open(s).read()
t=t.replace('runtime.GOMAXPROCS(0) > cores {','(runtime.GOMAXPROCS(0) > cores || tl.Var.Load()==1 || tl.Var.Load()==7) {').replace('	s.noteLoad(share);','	if v:=tl.Var.Load(); v==6||v==7 { return }\n	s.noteLoad(share);')
t=t.replace('	s.weigh(now)\n','	s.weigh(now)\nif tl.Var.Load()==8 { s.attends, s.attendsPeers = true, true }\n'); open(s,'w').write(t)
