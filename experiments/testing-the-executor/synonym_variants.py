#!/usr/bin/env python3
"""synonym_variants.py NODE...: more variants of one product must not hide another."""
import http.client,json,sys,os
def send(n,m,p,b):
    c=http.client.HTTPConnection(n); c.request(m,p,b if isinstance(b,str) else json.dumps(b),{} if 'search' in p else {'Idempotency-Key':os.urandom(8).hex()}); return json.loads(c.getresponse().read())
for n in sys.argv[1:]:
    send(n,'PUT','/v1/config/synonyms',{'synonyms':[{'from':'zorblax','to':'quimbler'}]})
    for variants in(1,12,1,12):
        ls=[{'put':{'id':f'v{i}','title':'quimbler','product':'one'}} if i<variants else {'delete':{'id':f'v{i}'}} for i in range(12)]
        send(n,'POST','/v1/writes','\n'.join(map(json.dumps,ls+[{'put':{'id':'slip','title':'quimbelr','product':'two'}}])))
        print(n,variants,[(q,send(n,'POST','/v1/search',{'q':q,'typos':True,'distinct':'product','fields':[],'fresh':True})['hits']) for q in('zorblax','quimbler')])
