package sluice.spark;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** A frame of crates/protocol/src/loan.rs: a length, and then numbers and strings. */
final class Message {
  private static final int MAX_BYTES = 1 << 16;

  private final ByteBuffer body;

  private Message(byte[] body) {
    this.body = ByteBuffer.wrap(body);
  }

  static byte[] encode(Object... fields) {
    var body = new ByteArrayOutputStream();
    for (Object field : fields) {
      byte[] text = field instanceof String string ? string.getBytes(UTF_8) : null;
      long number = text == null ? ((Number) field).longValue() : text.length;
      for (; number >>> 7 != 0; number >>>= 7) {
        body.write((int) number | 0x80);
      }
      body.write((int) number);
      if (text != null) {
        body.writeBytes(text);
      }
    }
    var frame = ByteBuffer.allocate(Integer.BYTES + body.size()).order(ByteOrder.LITTLE_ENDIAN);
    return frame.putInt(body.size()).put(body.toByteArray()).array();
  }

  static Message read(DataInputStream in) throws IOException {
    int length = Integer.reverseBytes(in.readInt());
    if (length < 0 || length > MAX_BYTES) {
      throw new IOException("a message of " + length + " bytes is not one of Sluice's");
    }
    byte[] body = new byte[length];
    in.readFully(body);
    return new Message(body);
  }

  /** The next number. Only the cluster's identity has over 64 bits, and its value is of no use here. */
  long number() throws IOException {
    long number = 0;
    for (int shift = 0; body.hasRemaining(); shift += 7) {
      byte next = body.get();
      number |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return number;
      }
    }
    throw new EOFException("a message ends early");
  }

  String text() throws IOException {
    long length = number();
    if (length < 0 || length > body.remaining()) {
      throw new EOFException("a message ends early");
    }
    byte[] text = new byte[(int) length];
    body.get(text);
    return new String(text, UTF_8);
  }
}
