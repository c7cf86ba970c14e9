import sys,re,os,shutil
os.makedirs('internal/tl',exist_ok=True); shutil.copy(os.path.dirname(__file__)+'/tl.go','internal/tl/tl.go')
def ed(path,*pairs):
    s=open(path).read(); n=0
    for a,b in pairs:
        if a not in s: print('MISSING',path,a); continue
        s=s.replace(a,b,1); n+=1
    if n: s=re.sub(r'(?m)^(package \w+)$',r'\1\nimport "intentledger/internal/tl"',s,1)
    open(path,'w').write(s)
w='internal/rigs/wayfarer/firm/'
ed(w+'firm.go',('f.origin = time.Now()\n','f.origin = time.Now()\ntl.Add(tl.Origin,0,f.origin,0,0)\n'))
ed(w+'attempt.go',('longest.From, longest.To\n','longest.From, longest.To\nif a.delivery.first() { tl.Add(tl.Effect,int(a.step.trip.Shape)+int((longest.To-longest.From)/time.Microsecond)*4,a.f.origin.Add(longest.From),wait.For,int64(a.dice)) }\n'))
ed(w+'trips.go',('f.Meter.Arrival(due, f.Now()-due)\n','f.Meter.Arrival(due, f.Now()-due)\ntl.Add(tl.Late,0,f.origin.Add(due),f.Now()-due,0)\n'))
ed(w+'observe.go',('	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {\n','''	k,id:=0,int64(0)
switch t.Op.Request.(type) {
case *v1.Op_Begin: k=1
case *v1.Op_Claim: k=2
case *v1.Op_Mark: k=3
case *v1.Op_Commit: k=4
case *v1.Op_Finish: k=5
case *v1.Op_Resolve: k=6
case *v1.Op_Settle: k=7
case *v1.Op_Renew: k=8
case *v1.Op_PollChores: k=9
case *v1.Op_Decide: k=10
}
if t.Result.GetServedBy()!=0 { k+=16 }
if t.Sends>1 { k+=64 }
if a, ok := ctx.Value(attemptKey{}).(*attempt); ok { id=int64(a.dice); if a.delivery.first() { k+=32 } }
tl.Add(tl.Request,k,t.Start,t.End.Sub(t.Start),id)
	if a, ok := ctx.Value(attemptKey{}).(*attempt); ok {
'''))
h='internal/server/host/'
ed(h+'runner.go',('more = r.loop.Flush()\n','more = r.loop.Flush()\nif d:=time.Since(r.passBegan); d>time.Millisecond { tl.Add(tl.Pass,slices.Index(r.run.runners,r),r.passBegan,d,0) }\n'),
 ('	r.Post(done)\n','tl.Add(tl.Lane,int(which),began,time.Since(began),0)\n		r.Post(done)\n'))
ed(h+'sockets.go',('	s.noteLoad(share)\n','	s.noteLoad(share)\ntl.Add(tl.Load,int(share*100),now.Add(-window),window,0)\n'))
ed('internal/server/frontend/handshake.go',('	c.hasTurn.Store(true)\n','	c.hasTurn.Store(true)\ntl.Add(tl.Handshake,len(hello.SupportedProtos),time.Now(),0,0)\n'))
ed('internal/server/memory/runway.go',('		r.touch(r.starts[r.touched])\n','at:=time.Now()\n		r.touch(r.starts[r.touched])\ntl.Add(tl.Other,0,at,time.Since(at),0)\n'),('		r.overdrawn += time.Since(began)\n','		r.overdrawn += time.Since(began)\ntl.Add(tl.Other,0,began,time.Since(began),0)\n'))
ed('internal/server/frontend/limits.go',('	keepAliveEvery = 70 * time.Millisecond\n',''),('\nconst (','\nvar keepAliveEvery = time.Duration(tl.Env("KEEP_ALIVE_MS", 70)) * time.Millisecond\n\nconst ('))
