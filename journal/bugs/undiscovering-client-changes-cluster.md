# With `discover` off, a client wrote to another cluster

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** Another cluster took the address, and the Python client's next write went there. The suite showed more: both new clients took seeds of two clusters, believed another cluster's answer if a proxy dropped the header, and took a refusal for want of TLS as final. Java threw a parser's exception when a web server answered 200 at a listed address.

**Cause.** The id came only from `/v1/cluster`, and no answer was checked against it.

**Fix.** As [in Java](client-in-another-cluster.md): the id comes from the first token too, each answer is checked, and several seeds are asked whose they are. In Java a 200 that is no JSON is a stranger's, and leaves a write's outcome open.

**Test.** Five tests of `ClientRoutingIT`, from `aStrangersAnswerAtAListedAddressSettlesNothing` on, failed before.

**Cost.** Twelve characters of Base64 are decoded for each answer. With several seeds, `connect` waits up to 1 s for a silent one.
