"""Plain TCP and UDP, for the lab's tests to run on its nodes."""

import socket
import sys
import threading


def listen(*ports):
    """Reads each TCP connection to its end and then closes it. Prints each UDP datagram."""

    def swallow(connection):
        with connection:
            while connection.recv(1 << 16):
                pass

    def accept(server):
        while True:
            threading.Thread(target=swallow, args=(server.accept()[0],)).start()

    for port in ports:
        threading.Thread(target=accept, args=(socket.create_server(("", int(port))),)).start()
    udp = socket.socket(type=socket.SOCK_DGRAM)
    udp.bind(("", int(ports[0])))
    print("listening", flush=True)
    while True:
        print(udp.recv(2000).decode(), flush=True)


def send(host, port, total, piece=1 << 16):
    """Sends `total` bytes, waits until they have been read, and names the congestion control."""
    with socket.create_connection((host, int(port))) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        for sent in range(0, int(total), int(piece)):
            # The flag keeps the kernel from merging one piece with the next.
            connection.sendall(b"secret.." * (min(int(piece), int(total) - sent) // 8), socket.MSG_EOR)
        connection.shutdown(socket.SHUT_WR)
        connection.recv(1)
        print(connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16).rstrip(b"\0").decode())


def shout(host, port, word, times=1):
    """Sends a word as a UDP datagram."""
    udp, address = socket.socket(type=socket.SOCK_DGRAM), (socket.gethostbyname(host), int(port))
    for _ in range(int(times)):
        udp.sendto(word.encode(), address)


globals()[sys.argv[1]](*sys.argv[2:])
