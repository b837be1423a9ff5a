# nginx's defaults refused a batch over 1 MiB

**Found by** the clients tester, a model. The manual said that the defaults work, and a batch of 1.6 MiB got nginx's own 413. A long query got 414.

**Cause.** `client_max_body_size` and `large_client_header_buffers` are below the API's limits. The node never sees such a request.

**Fix.** `deploy/nginx.conf` and `deploy/haproxy.cfg` take all that the API takes, and the manual points to them. The Java client names the setting when a proxy answers 413.

**Test.** `ShippedProxiesIT.itPassesLargeBatchesLongUrlsAndOddIds`.

**Cost.** None.
