package sluice.rival;

import com.esotericsoftware.kryo.io.Input;
import com.esotericsoftware.kryo.io.Output;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * One sample's reads in one window. Nearly every base equals the reference, so only the exceptions are
 * recorded, and the rest follows from where reads begin and end. Arrays of two are by strand.
 */
final class Pile {
  static final int WIDTH = 2048;
  /** The kind of a mark that is no SNV. Kinds 0 to 3 are the bases ACGT. */
  static final int OTHER = 4;

  record Indel(int offset, int deleted, String inserted) {}

  /** Reads that begin less reads that end; after {@link #settle}, reads that span. */
  final int[][] spans = new int[2][WIDTH + 1];
  /** Entries whose quality is too low to count. */
  final int[][] poor = new int[2][WIDTH + 1];

  final Map<Indel, int[]> indels = new HashMap<>();
  /** One for each entry that counts and does not support the reference. */
  int[] marks = new int[256];

  int markCount;

  static int mark(int offset, int kind, int strand) {
    return offset << 4 | kind << 1 | strand;
  }

  void add(int mark) {
    if (markCount == marks.length) {
      marks = Arrays.copyOf(marks, 2 * markCount);
    }
    marks[markCount++] = mark;
  }

  int[] reads(Indel indel) {
    return indels.computeIfAbsent(indel, absent -> new int[2]);
  }

  /** Writes columns of small numbers, like with like, which is what zstd does best on. */
  void write(Output out) {
    for (int strand = 0; strand < 2; strand++) {
      writeSparse(spans[strand], out);
      writeSparse(poor[strand], out);
    }
    Arrays.sort(marks, 0, markCount);
    out.writeVarInt(markCount, true);
    for (int i = 0; i < markCount; i++) {
      out.writeVarInt((marks[i] >> 4) - (i == 0 ? 0 : marks[i - 1] >> 4), true);
    }
    for (int i = 0; i < markCount; i++) {
      out.writeByte(marks[i] & 15);
    }
    out.writeVarInt(indels.size(), true);
    indels.forEach(
        (indel, reads) -> {
          out.writeInts(new int[] {indel.offset(), indel.deleted(), reads[0], reads[1]}, true);
          out.writeString(indel.inserted());
        });
  }

  /** Adds a pile that was written. */
  void merge(Input in) {
    for (int strand = 0; strand < 2; strand++) {
      mergeSparse(spans[strand], in);
      mergeSparse(poor[strand], in);
    }
    int offset = 0;
    for (int gap : in.readInts(in.readVarInt(true), true)) {
      offset += gap;
      add(offset << 4 | in.readByte());
    }
    for (int left = in.readVarInt(true); left > 0; left--) {
      int[] numbers = in.readInts(4, true);
      int[] reads = reads(new Indel(numbers[0], numbers[1], in.readString()));
      reads[0] += numbers[2];
      reads[1] += numbers[3];
    }
  }

  /** Makes it ready for questions, once all is merged. */
  void settle() {
    for (int[] strand : spans) {
      for (int offset = 1; offset < WIDTH; offset++) {
        strand[offset] += strand[offset - 1];
      }
    }
    Arrays.sort(marks, 0, markCount);
  }

  /** The place of the first mark at or after this offset. */
  int firstMark(int offset) {
    int low = 0;
    for (int high = markCount; low < high; ) {
      int middle = (low + high) >>> 1;
      if (marks[middle] >> 4 < offset) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** A byte for each cell that is not zero: the gap before it, and its value if that is small. */
  private static void writeSparse(int[] cells, Output out) {
    for (int offset = 0, last = -1; offset < WIDTH; offset++) {
      int value = cells[offset];
      if (value != 0) {
        int code = value == 1 ? 1 : value == -1 ? 2 : value == 2 ? 3 : 0;
        out.writeVarInt((offset - last) << 2 | code, true);
        if (code == 0) {
          out.writeVarInt(value, false);
        }
        last = offset;
      }
    }
    out.writeByte(0);
  }

  private static void mergeSparse(int[] cells, Input in) {
    for (int offset = -1, word; (word = in.readVarInt(true)) != 0; ) {
      offset += word >> 2;
      int code = word & 3;
      cells[offset] += code == 1 ? 1 : code == 2 ? -1 : code == 3 ? 2 : in.readVarInt(false);
    }
  }
}
