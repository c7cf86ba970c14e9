"""build.py OUT: builds the tree that is the current folder with a timeline, by an overlay."""
import sys,re,os,json,subprocess
here=os.path.dirname(os.path.abspath(__file__)); out=os.path.abspath(sys.argv[1]); os.makedirs(out+'/src',exist_ok=True)
over={os.path.abspath('internal/tl/tl.go'):here+'/tl.go.txt'}
def ed(path,*pairs):
    s=open(over.get(os.path.abspath(path),path)).read(); n=0
    for a,b in pairs:
        if a not in s: print('MISSING',path,a); continue
        s=s.replace(a,b,1); n+=1
    if n and 'internal/tl' not in s and 'tl.' in ''.join(b for a,b in pairs): s=re.sub(r'(?m)^(package \w+)$',r'\1; import "intentledger/internal/tl"',s,count=1)
    to=out+'/src/'+path.replace('/','_'); open(to,'w').write(s); over[os.path.abspath(path)]=to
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
ed(h+'runner.go',('more = r.loop.Flush()\n','more = r.loop.Flush(); if d:=time.Since(r.passBegan); d>time.Millisecond { tl.Add(tl.Pass,slices.Index(r.run.runners,r),r.passBegan,d,0) }\n'),
 ('	r.Post(done)\n','tl.Add(tl.Lane,int(which),began,time.Since(began),0); r.Post(done)\n'))
ed(h+'sockets.go',('	s.noteLoad(share)\n','	s.noteLoad(share); tl.Add(tl.Load,int(share*100),now.Add(-window),window,0)\n'))
ed('internal/server/frontend/handshake.go',('	c.hasTurn.Store(true)\n','	c.hasTurn.Store(true); tl.Add(tl.Handshake,len(hello.SupportedProtos),time.Now(),0,0)\n'))
ed('internal/server/memory/system_linux.go',('func touchPiece(start uintptr) {\n','func touchPiece(start uintptr) { defer tl.Time(tl.Other,0)()\n'))
if os.path.exists(here+'/extra.py'): exec(open(here+'/extra.py').read())
json.dump({'Replace':over},open(out+'/overlay.json','w'))
sys.exit(subprocess.call(['go','build','-buildvcs=false','-overlay',out+'/overlay.json','-o',out+'/','./cmd/intentledger','./cmd/wayfarer']))
