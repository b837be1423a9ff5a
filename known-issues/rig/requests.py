"""One HTTP request."""
import contextlib
import http.client
import json


def exchange(connection, method, path, body=None, headers=None, raw=False):
    """Gives (status, JSON or text). The status is 0 if there was no whole answer."""
    if body is not None and not isinstance(body, bytes):
        body = (body if isinstance(body, str) else json.dumps(body)).encode()
    try:
        with contextlib.suppress(BrokenPipeError, ConnectionResetError):  # A refusal may come before the body has gone.
            connection.request(method, path, body, headers or {})
        reply = connection.getresponse()
        text = reply.read().decode(errors="replace")
    except (OSError, http.client.HTTPException) as error:
        connection.close()
        return 0, {"code": type(error).__name__}
    try:
        return reply.status, text if raw else json.loads(text)
    except ValueError:
        return reply.status, text


def call(port, *request, timeout=15):
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", port, timeout=timeout)) as connection:
        return exchange(connection, *request)
