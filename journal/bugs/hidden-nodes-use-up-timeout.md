# A balancer's restart of 1 s failed a search after 15

**Found by** a model, the tester of the clients of 0.6.0.

**How it showed.** With the nodes behind a firewall, a JavaScript search failed after 15 s and a put took 37 s.

**Cause.** After three failures of the balancer, each listed address got a try, though none had ever answered.

**Fix.** No request goes to an address that has not answered lately, unless it is a seed. Those are left to the checks.

**Test.** `ClientRoutingIT.aBalancersBlipIsNotSpentOnTheNodesThatAFirewallHides` failed for both clients. In the tester's script both requests now take 1.3 s.

**Cost.** A node that is new to the client waits for its first check.
