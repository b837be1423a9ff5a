#!/usr/bin/env python3
"""variants.py NODE...: works distinct, members and their counts out of an export, by the manual's words alone."""
import http.client,json,random,sys,collections,time
def send(n,path,body):
    c=http.client.HTTPConnection(n); c.request('POST',path,json.dumps(body)); return c.getresponse().read()
def values(l,f):
    v=l.get('specs',{}).get(f[6:]) if f.startswith('specs.') else list(l.get('specs',{})) if f=='specs' else l.get(f)
    return [] if v is None else sorted(set(v)) if isinstance(v,list) else [v]
for n in sys.argv[1:]:
    R=random.Random(5); bad=0; count=0
    ls=[json.loads(x)['listing'] for x in send(n,'/v1/export',{'fresh':True,'fields':['product','tags','brand','specs','price','stock','sold','country']}).splitlines() if x.startswith(b'{"listing"')]
    ls.sort(key=lambda l:(-l['sold'],l['id'].encode())); by={l['id']:l for l in ls}
    for _ in range(40):
        f=R.choice(['product']*4+['tags','specs.k1','sold','brand']); up=R.choice(['all','all',10000,10001,12000,50]); pins=R.choice([[],[],['7-3','11-2','7-4']])
        flt,ok=R.choice([({},lambda l:True),({'stock':{'gt':0}},lambda l:l['stock']>0)]); sort=R.choice(['best_match','price:asc','stock:desc'])
        s={'distinct':f,'count_distinct':True,'count_up_to':up,'members':R.choice([1,5,100]),'limit':R.choice([0,20,100]),'offset':R.choice([0,0,30,9990]),'sort':sort,'filter':flt,'fields':[],'pinned':pins or None,'facets':[{'field':'country','distinct':True},{'field':'specs.size','distinct':True}],'fresh':True}
        rank=[l for l in ls if ok(l)]; m=sorted(rank,key={'best_match':lambda l:0,'price:asc':lambda l:l['price'],'stock:desc':lambda l:-l['stock']}[sort])
        seen=set(); hits=[]
        for l in [by[p] for p in pins if p in by and ok(by[p])]+[l for l in m if l['id'] not in pins]:
            if not seen&set(values(l,f)): seen|=set(values(l,f)); hits.append(l)
        of=collections.defaultdict(list)
        for l in m:
            for v in values(l,f): of[v].append({'id':l['id']})
        page=hits[s['offset']:][:s['limit']]; cap=10**6 if up=='all' else up
        want={'hits':[{'id':l['id']} for l in page],'members':[of[values(l,f)[0]][:s['members']] if values(l,f) else [{'id':l['id']}] for l in page],'distinct_total':{'value':min(cap,len(hits)),'exact':len(hits)<=cap},'facets':{}}
        for g in('country','specs.size'):
            c=collections.Counter(v for v,_ in {(v,tuple(values(l,f)[:1]) or l['id']) for l in rank[:cap] for v in values(l,g)})
            want['facets'][g]=[{'value':v,'count':k} for v,k in sorted(c.items(),key=lambda e:(-e[1],e[0]))]
        t=time.time(); got=json.loads(send(n,'/v1/search',s)); count+=1
        ks=[k for k in want if want[k]!=got.get(k)]
        if ks: bad+=1; print('DIFFERS',n,json.dumps(s),ks,'%.1fs'%(time.time()-t),str(want[ks[0]])[:200],str(got.get(ks[0],got))[:250],sep='\n  ',flush=True)
    print(n,len(ls),'listings',count,'searches',bad,'differ',flush=True)
