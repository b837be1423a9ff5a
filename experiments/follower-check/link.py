"""A proxy that delays each way by 35 ms. nft redirects one cluster's calls to the other here."""

import asyncio
import socket
import struct
import time

PORT, DELAY, SO_ORIGINAL_DST = 17000, 0.035, 80


async def carry(reader, writer):
    queue = asyncio.Queue(256)

    async def deliver():
        while (item := await queue.get())[1]:
            await asyncio.sleep(item[0] - time.monotonic())
            writer.write(item[1])
        writer.close()

    delivery = asyncio.create_task(deliver())
    try:
        while data := await reader.read(1 << 18):
            await queue.put((time.monotonic() + DELAY, data))
    except OSError:
        pass
    await queue.put((0, b""))
    await delivery


async def accept(reader, writer):
    port, = struct.unpack_from("!H", writer.get_extra_info("socket").getsockopt(socket.SOL_IP, SO_ORIGINAL_DST, 16), 2)
    try:
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
    except OSError:
        return writer.close()
    await asyncio.gather(carry(reader, far_writer), carry(far_reader, writer))


async def main():
    await (await asyncio.start_server(accept, "127.0.0.1", PORT)).serve_forever()

asyncio.run(main())
