"""Which objects a mark waits for: perf's registers, looked up in a dump of the heap."""
import sys,re,subprocess,bisect,collections,mmap,glob
d=sys.argv[1]; f=open(glob.glob(d+'/n0.*.heap')[0],'rb'); b=mmap.mmap(f.fileno(),0,prot=mmap.PROT_READ); i=b.find(b'\n')+1
def u():
    global i; v=s=0
    while True:
        c=b[i]; i+=1; v|=(c&127)<<s; s+=7
        if c<128: return v
def skip():
    global i; n=u(); i+=n; return n
def fields():
    n=0
    while u(): u(); n+=1
    return n
objs=[]
forms={2:'su',3:'uusu',4:'uuuuuuuusuuuu',6:'uuuusss'[:4]+'ssu',7:'uuuuu',9:'uuu',8:'uu',11:'uuuuu',14:'uuuuuuu',15:'uuuuuu'}
while True:
    t=u()
    if t==0 or t==10: break
    if t==1: a=u(); n=skip(); objs.append((a,n,fields()))
    elif t==5: u();u();u();skip();u();u();u();skip();fields()
    elif t in(12,13): u();skip();fields()
    elif t==8: u();u()
    else:
        for c in forms[t]: skip() if c=='s' else u()
objs.sort(); starts=[o[0] for o in objs]
def kind(p):
    k=bisect.bisect(starts,p)-1; a,n,ptrs=objs[k]
    return (f'{n}B/{ptrs}p' if n<9000 else 'pages/'+('ptr' if ptrs else 'no')) if a<=p<a+n else '?'
count=collections.Counter(kind(o[0]) for o in objs); print(len(objs),'objects')
out=subprocess.run(['perf','script','-i',d+'/perf.data','-F','sym,ip,uregs'],capture_output=True,text=True).stdout
by=collections.Counter(); pairs=collections.Counter(); syms=collections.Counter()
for l in out.splitlines():
    m=re.search(r'runtime\.(\S+)',l)
    if not m: continue
    syms[m[1]]+=1; r={k:int(v,16) for k,v in re.findall(r'(\w+):0x(\w+)',l)}
    if m[1]=='findObject': by[kind(r['SI'])]+=1; pairs[kind(r['BX'])+' -> '+kind(r['SI'])]+=1
    if m[1]=='tryDeferToSpanScan': by[kind(r['DI'])]+=1
print(syms.most_common(16))
for k,v in by.most_common(32): print(v,k,count[k])
for k,v in pairs.most_common(22): print(v,k)
