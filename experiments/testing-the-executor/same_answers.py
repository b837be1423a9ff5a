#!/usr/bin/env python3
"""same_answers.py WANDS_DIR SEED SECONDS ONE PARTITIONED [EARLIER]: the same writes and searches to several clusters."""
import csv,http.client,json,lzma,random,re,sys,threading,time,collections,os
from concurrent.futures import ThreadPoolExecutor
D=sys.argv[1]; seed=int(sys.argv[2]); R=random.Random(seed); END=time.time()+float(sys.argv[3]); NODES=sys.argv[4:]
local=threading.local()
def send(n,path,body,method='POST'):
    cs=local.__dict__.setdefault('cs',{})
    data=body.encode() if isinstance(body,str) else json.dumps(body).encode()
    key={'Idempotency-Key':os.urandom(8).hex()} if 'search' not in path else {}
    for _ in range(60):
        try:
            c=cs.setdefault(n,http.client.HTTPConnection(n)); c.request(method,path,data,key); a=c.getresponse(); j=json.loads(a.read())
        except (OSError,http.client.HTTPException): cs.pop(n); time.sleep(.3); continue
        if not j.get('retryable'): return j
        time.sleep(.3)
    raise Exception(j)
pool=ThreadPoolExecutor(6)
def everywhere(path,body,method='POST'):
    for j in pool.map(lambda n:send(n,path,body,method),NODES):
        if 'code' in j: print('WRITE',str(j)[:300])
def write(lines): everywhere('/v1/writes','\n'.join(map(json.dumps,lines)))
rows=list(csv.DictReader(lzma.open(D+'/product.csv.xz','rt'),delimiter='\t'))[:16000]
asked=[r['query'] for r in csv.DictReader(open(D+'/queries.tsv'),delimiter='\t')]
if 'TEXTS' in os.environ:
    more=[json.loads(l) for l in open(os.environ['TEXTS'])]
    for p in range(0,len(rows),2): rows[p]={**rows[p],'product_name':more[p][0],'product_description':more[p+1][0]}
    asked=[m[1] for m in more[:len(rows)] if m[1].split()]
def listing(id,p,title=None):
    r=rows[p]; l={'id':id,'title':title or r['product_name'],'description':r['product_description'][:160],'brand':'b%d'%(p%40),'category':r['product_class'] or 'none','country':R.choice(['NL','DE','US','US']),'price':R.randrange(100),'stock':R.randrange(4),'sold':R.choice([p%500,R.randrange(500)]),'tags':R.sample(['t%d'%i for i in range(300)],R.randrange(3)),'specs':{'size':R.choice('SML'),'k%d'%R.randrange(5):['x%d'%R.randrange(9),'y']}}
    if p%37: l['product']='p%d'%p
    return l
def variants(p): return 130 if p%1000==7 else [1,1,2,5][p%4]
if seed%2:
    ls=[{'put':listing(f'{p}-{v}',p)} for p in range(len(rows)) for v in range(variants(p))]
    for i in range(0,len(ls),8000): write(ls[i:i+8000])
    print('loaded',len(ls),flush=True)
def words(): return re.findall(r'\w+',R.choice(rows)['product_name']) or ['x']
def slip(w):
    i=R.randrange(len(w)); return R.choice([w[:i]+w[i+1:],w[:i]+'e'+w[i:],w[:i]+' '+w[i:],w+'s',w+'ing'])
def text():
    w=R.choice(asked).split() if R.random()<.4 else words(); i=R.randrange(len(w)); w=w[i:i+R.choice([1,2,2,3,5])]
    if R.random()<.2: w+=words()[-2:]
    if R.random()<.3: i=R.randrange(len(w)); w[i]=slip(w[i])
    if R.random()<.15: w[:2]=[''.join(w[:2])]
    if R.random()<.05: w.append(R.choice(w))
    if R.random()<.07: w.append(R.choice(['-','-"'+words()[0]+' ','"'])+words()[-1]); w[-1]+='"'*w[-1].count('"')
    return ' '.join(w)
hot=[text() for _ in range(25)]
def request():
    s={'q':R.choice(hot),'fields':R.choice([[],['price']]),'limit':R.choice([3,10,24,60]),'fresh':True}
    def maybe(p,k,*v):
        if R.random()<p: s[k]=R.choice(v)
    maybe(.15,'q',s['q'][:-1],s['q'][:-2],' '.join(reversed(s['q'].split())),None)
    maybe(.6,'preset','shopper'); maybe(.2,'prefix',True); maybe(.2,'typos',True,False); maybe(.2,'match','most','all'); maybe(.1,'synonyms',False)
    maybe(.25,'scope',{'country':'NL'},{'brand':['b1','b2','b7']},{'stock':{'gt':1}})
    maybe(.3,'filter',{'stock':{'gt':0}},{'brand':'b3'},{'specs.size':'S','price':{'lt':30}},{'title':{'words':R.choice(hot).split()[0]}})
    maybe(.1,'exclude',{'country':'US'}); maybe(.25,'sort','price:asc','best_match',['stock:desc','best_match'])
    maybe(.3,'count_up_to','all',50,5000); maybe(.1,'offset',7,95,290); maybe(.25,'highlight',['title'],['title','description']); maybe(.1,'suggest',5)
    maybe(.4,'facets',['brand','tags'],[{'field':'brand','ignore_own_filter':True},'specs.size','specs'],[{'field':'price','ranges':[{'lt':25},{'gte':25}]},{'field':'category','prefix':'A'}]); maybe(.2,'facet_limit',3,50)
    maybe(.08,'pinned',['7-3','11-2']); maybe(.05,'also',[{'id':'1007-1','points':200},{'id':'15-0'}])
    if s.get('preset') and 'sort' not in s: maybe(.5,'scores',True); maybe(.2,'window',5,30); maybe(.2,'boosts',[{'filter':{'stock':0},'points':-50}])
    maybe(.4,'distinct','product','product','product','tags','brand','stock','specs.size')
    if 'distinct' in s: maybe(.5,'members',1,3,20); maybe(.5,'count_distinct',True); maybe(.3,'facets',[{'field':'specs.size','distinct':True},{'field':'tags','distinct':True}])
    return s
tally=collections.Counter()
def pages(n,s):
    out=[]
    for _ in range(2 if s['limit']==24 and 'offset' not in s else 1):
        j=send(n,'/v1/search',s); nxt=j.pop('next',None); j.pop('snapshot',0); j.pop('token',0); out.append(j)
        if not nxt: break
        s={**s,'after':nxt}; s.pop('fresh',0)
    return out
def check(s):
    a=pages(NODES[0],s); tally['searches']+=1; tally['with hits']+=bool(a[0].get('hits'))
    if 'code' in a[0]: tally[a[0]['code']+a[0]['detail'][:60]]+=1
    for n in NODES[1:2] if 'distinct' in s else NODES[1:]:
        b=pages(n,s)
        if a!=b:
            tally['differ '+n]+=1; x,y=next(((x,y) for x,y in zip(a,b) if x!=y),({},{})); ks=[k for k in {*x,*y} if x.get(k)!=y.get(k)]
            print('DIFFERS',n,json.dumps(s),ks,*[f'\n   {k} {str(x.get(k))[:250]}\n   {k} {str(y.get(k))[:250]}' for k in ks[:2]],flush=True)
while time.time()<END:
    batch=[request() for _ in range(90)]
    list(pool.map(check,batch+[batch[0]]*4)); tally['rounds']+=1
    hw=[w for q in hot for w in re.findall(r'\w+',q)]
    def phrase(): return ' '.join(R.choice(hw+words()[-1:]*40) for _ in range(R.choice([1,1,2])))
    if R.random()<.5: everywhere('/v1/config/synonyms',{'synonyms':[R.choice([{'words':[phrase(),phrase()+'s',words()[-1]]},{'from':phrase(),'to':phrase()}]) for _ in range(30)]},'PUT')
    ls=[]
    for _ in range(R.choice([20,300,300,5000])):
        p=R.randrange(len(rows)); id=f'{p}-{R.randrange(variants(p))}'; k=R.random()
        ls.append({'delete':{'id':id}} if k<.05 else {'patch':{'id':id,'stock':R.randrange(4),'price':R.randrange(100)}} if k<.3 else {'put':listing(id,p)})
    for _ in range(10):
        w=R.choice(hot).split() or ['x']; i=R.randrange(len(w)); w[i]=slip(w[i]); ls.append({'put':listing('n%d'%R.randrange(300),R.randrange(len(rows)),R.choice([' ','']).join(w))})
    write(ls)
    for _ in range(3): hot[R.randrange(len(hot))]=text()
    if tally['rounds']%5==0: print(dict(tally),flush=True)
print(dict(tally))
