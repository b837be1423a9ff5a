"""by_meaning.py MODEL NODE QUERY: gives the tutorial's listings vectors, and searches them by words and meaning.

MODEL is a jar with e5-small-v2: see docs/vectors.md. It needs tessera-client, onnxruntime and tokenizers.
"""

import sys
import zipfile

import onnxruntime
import tessera
import tokenizers

model, node, query = sys.argv[1:]
with zipfile.ZipFile(model) as jar:
    tokenizer = tokenizers.Tokenizer.from_buffer(jar.read("e5-small-v2-q-tokenizer.json"))
    session = onnxruntime.InferenceSession(jar.read("e5-small-v2-q.onnx"))
tokenizer.enable_truncation(512)


def embed(text):
    tokens = tokenizer.encode(text)
    inputs = {"input_ids": [tokens.ids], "attention_mask": [tokens.attention_mask], "token_type_ids": [tokens.type_ids]}
    return session.run(None, inputs)[0][0].mean(axis=0)


with tessera.connect(node) as shop:
    for listing in shop.export(filter={"look": {"exists": False}}):
        shop.patch(listing["id"], {"look": embed(f"passage: {listing['title']}. {listing.get('description', '')}")})
    similar = {"field": "look", "vector": embed(f"query: {query}"), "limit": 3}
    for hit in shop.search(q=query, preset="shopper", similar=similar, limit=3)["hits"]:
        print(hit["id"], hit["title"])
