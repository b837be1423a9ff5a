"""A write by filter outlasts the client's writeTimeout, and is repeated. Another thread of that client settles it each time. --control: no other thread."""
from rig import CONTROL, Client, main


def test(c):
    names = c.plain(2)
    for part in range(12):
        c.write(names[0], [{"put": {"id": "a%d-%d" % (part, i), "title": "kettle", "seller": "s1", "description": " ".join("w%d" % (i * k % 9973) for k in range(40))}} for i in range(10000)])
    client = Client(c, names, 1000)
    answer = client.ask("retitle", "alone" if CONTROL else "beside", 60)
    return "never" in answer, answer


main(test)
