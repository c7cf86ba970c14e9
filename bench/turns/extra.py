S='internal/server/'
ed(S+'replica/raftdriver/lead.go',('	if l.steady {\n		return true\n	}\n','	if tl.On(1) { return false }\n	if l.steady {\n		return true\n	}\n'))
ed(S+'replica/raftdriver/follow.go',('	if !continues ||','	if tl.On(1) || !continues ||'))
ed(S+'shard/pace.go',('	case s.disk.Writing() &&','	case tl.On(8) && since < 300*time.Microsecond: return 300*time.Microsecond-since\n	case !tl.On(2|8) && s.disk.Writing() &&'))
ed(S+'shard/apply.go',('func (s *Shard) sendOut() {\n','func (s *Shard) sendOut() {\nif tl.On(4) { s.sendEnvelopes() }\n'))
ed(S+'shard/commits.go',('	s.disk.WriteLog()\n','if tl.On(16) { s.applySlice(true, replica.SliceBytes) }\nif tl.On(32) { s.sendEnvelopes() }\n	s.disk.WriteLog()\n'))
ed(S+'host/runner.go',('	looks atomic.Int64','	gathers, called atomic.Bool\n	looks atomic.Int64'),
 ('return r.woken.Load() || r.sockets.owes() }','return r.woken.Load() || r.sockets.owes() || r.called.Load() && !r.gathers.Load() }'),
 ('	r.sockets.sleep(longest,','	r.gathers.Store(untilRound > 0 && tl.On(64))\n	r.sockets.sleep(longest,'),
 ('	r.woken.Store(false)\n','	r.woken.Store(false)\n	r.called.Store(false)\n'))
ed(S+'host/host.go',('			each.wake()\n','			if each.called.Store(true); !each.gathers.Load() { each.wake() }\n'))
ed(S+'shard/pace.go',('	case tl.On(8) &&','	case tl.On(256|512) && since >= min(s.disk.LatestWriteTime(), 2*time.Millisecond)/time.Duration(map[bool]int{true:2,false:1}[tl.On(256)]): return 0\n	case tl.On(256|512) && s.disk.Writing() && s.working.any(proposedLately): return min(s.disk.LatestWriteTime(), 2*time.Millisecond)/time.Duration(map[bool]int{true:2,false:1}[tl.On(256)]) - since\n	case tl.On(8) &&'))
ed(S+'host/sockets.go',('s.clients.LetGather(s.load > gatherAbove)','s.clients.LetGather(s.load > gatherAbove || tl.On(1024) && tl.Marking.Load())'))
ed(S+'shard/pace.go',('	proposedLately :=','	if tl.On(2048) && tl.Marking.Load() { gap = 2*time.Millisecond }\n	proposedLately :='))
ed(S+'shard/apply.go',('	case leadersBusy || len','	case tl.On(4096) && tl.Marking.Load(): return false\n	case leadersBusy || len'))
ed(S+'host/sockets.go',('	case share > leaveAbove:','	case share > leaveAbove && !(tl.On(8192) && s.hasSecondCore):'),('		s.attendsPeers = s.attendsPeers ||','		s.attendsPeers = tl.On(8192) || s.attendsPeers ||'),
 ('s.clients.LetGather(s.load > gatherAbove','s.clients.LetGather(!tl.On(16384) && s.load > gatherAbove'))
ed(S+'shard/pace.go',('	proposedLately :=','	if tl.On(32768) { gap = min(gap, time.Millisecond) }\n	proposedLately :='))
