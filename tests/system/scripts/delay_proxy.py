"""An HTTP CONNECT proxy that adds a round-trip time to the loopback connections of a JVM."""

import asyncio
import contextlib
import socket
import threading


async def copy_bytes(reader, writer, get_round_trip_seconds):
    loop = asyncio.get_running_loop()
    with contextlib.suppress(ConnectionError):
        while data := await reader.read(1 << 16):
            loop.call_later(get_round_trip_seconds() / 2, writer.write, data)
    loop.call_later(get_round_trip_seconds() / 2, writer.close)


async def serve_connections(listener, get_round_trip_seconds):
    async def relay_connection(reader, writer):
        port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].rsplit(b":", 1)[1])
        server_reader, server_writer = await asyncio.open_connection("127.0.0.1", port)
        writer.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
        await asyncio.gather(copy_bytes(reader, server_writer, get_round_trip_seconds),
                             copy_bytes(server_reader, writer, get_round_trip_seconds))

    await (await asyncio.start_server(relay_connection, sock=listener)).serve_forever()


def start_proxy(get_round_trip_seconds):
    """Returns the JVM options that send gRPC's connections through a new proxy. The time must never fall."""
    listener = socket.create_server(("127.0.0.1", 0))
    port = listener.getsockname()[1]
    threading.Thread(target=asyncio.run, args=(serve_connections(listener, get_round_trip_seconds),),
                     daemon=True).start()
    return f"-Dhttps.proxyHost=127.0.0.1 -Dhttps.proxyPort={port} -Dhttp.nonProxyHosts="
