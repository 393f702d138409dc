package sluice.spark;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.Socket;

/** One connection to the leader, in the words of crates/protocol/src/loan.rs. Any thread may speak; one listens. */
final class Session implements AutoCloseable {
  private static final int CONNECT_TIMEOUT_MS = 1000;
  private static final int SILENCE_MS = 3000;
  private static final long ORIGIN_NS = System.nanoTime();

  /** The one version of the protocol that this class speaks. */
  private static final byte VERSION = 9;

  // The first number of a message, and of the part that it holds.
  private static final int HELLO = 0, NONE = 0;
  private static final int HEARTBEAT = 0, EVENT = 1, BORROW = 2;
  private static final int READY = 0, PROGRESS = 1, DRAINED = 2, STORED = 3, BROKEN = 4;
  private static final int WELCOME = 0, GOODBYE = 2, ORDER = 4, LOAN = 5;
  private static final int GRANT = 1, PREPARED = 0;

  /** What the leader can say. */
  interface Listener {
    void prepared(long loan, long transfer);

    void denied(long loan, String why);

    void granted(long transfer, long untilUs);

    void aborted(long transfer);
  }

  /** The most that may be on its way to a receiver that has stopped reading. */
  final int bufferBytes;

  final long progressEveryUs;

  private final Socket plain = new Socket();
  private final DataInputStream in;
  private final OutputStream out;

  /** The clock in which leases are given. */
  static long nowUs() {
    return (System.nanoTime() - ORIGIN_NS) / 1000;
  }

  /** Fails unless the scheduler at this address leads. Without a credential it speaks plain text. */
  Session(String address, Credential credential, String user, String machine) throws IOException {
    try {
      int colon = address.lastIndexOf(':');
      int port = Integer.parseInt(address.substring(colon + 1));
      plain.connect(new InetSocketAddress(address.substring(0, colon), port), CONNECT_TIMEOUT_MS);
      plain.setTcpNoDelay(true);
      plain.setSoTimeout(SILENCE_MS);
      Socket socket = credential == null ? plain : credential.secure(plain);
      in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
      out = socket.getOutputStream();

      greet();
      out.write(Message.encode(HELLO, user, machine, NONE, nowUs(), NONE));
      Message answer = Message.read(in);
      long kind = answer.number();
      if (kind != WELCOME) {
        throw new IOException(kind == GOODBYE ? answer.text() : "it does not lead");
      }
      answer.number(); // The cluster.
      answer.number(); // The term.
      bufferBytes = (int) answer.number();
      answer.number(); // The seconds and nanoseconds of a timeout for senders.
      answer.number();
      progressEveryUs = answer.number() * 1_000_000 + answer.number() / 1000;
    } catch (IOException | IllegalArgumentException failure) {
      close();
      throw new IOException(address + ": " + failure, failure);
    }
  }

  /** Exchanges greetings, and fails unless the scheduler speaks our version too. */
  private void greet() throws IOException {
    if (!new String(in.readNBytes(3), US_ASCII).equals("SLC")) {
      throw new IOException("it did not greet as a scheduler; does it want a credential?");
    }
    if (in.readUnsignedByte() < VERSION) {
      throw new IOException("it is too old for protocol version " + VERSION + "; upgrade Sluice");
    }
    if (in.readUnsignedByte() > VERSION) {
      throw new IOException("it is too new for protocol version " + VERSION + "; upgrade the plugin");
    }
    out.write(new byte[] {'S', 'L', 'C', VERSION, VERSION});
  }

  /** Passes on what the leader says, until the session ends, which is always by an exception. */
  void listen(Listener listener) throws IOException {
    while (true) {
      Message message = Message.read(in);
      long kind = message.number();
      if (kind == GOODBYE) {
        throw new IOException(message.text());
      } else if (kind == ORDER) {
        if (message.number() == GRANT) {
          listener.granted(message.number(), message.number());
        } else {
          listener.aborted(message.number());
        }
      } else if (kind == LOAN) {
        long loan = message.number();
        if (message.number() == PREPARED) {
          listener.prepared(loan, message.number());
        } else {
          listener.denied(loan, message.text());
        }
      }
    }
  }

  void heartbeat() {
    send(HEARTBEAT, nowUs(), 0);
  }

  void borrow(long loan, String from, long bytes) {
    send(BORROW, loan, from, bytes);
  }

  void ready(long transfer) {
    send(EVENT, transfer, READY);
  }

  void progress(long transfer, long bytes) {
    send(EVENT, transfer, PROGRESS, bytes);
  }

  void drained(long transfer) {
    send(EVENT, transfer, DRAINED);
    send(EVENT, transfer, STORED);
  }

  void broken(long transfer, String why) {
    send(EVENT, transfer, BROKEN, why);
  }

  /** A failure closes the connection, so that the listener is the one place to learn of it. */
  private synchronized void send(Object... fields) {
    try {
      out.write(Message.encode(fields));
    } catch (IOException failure) {
      close();
    }
  }

  @Override
  public void close() {
    try {
      plain.close();
    } catch (IOException alreadyBroken) {
      // It is closed either way.
    }
  }
}
