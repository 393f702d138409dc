package sluice.rival;

import com.esotericsoftware.kryo.io.Output;
import com.intel.gkl.compression.IntelInflaterFactory;
import htsjdk.samtools.CigarElement;
import htsjdk.samtools.CigarOperator;
import htsjdk.samtools.SAMReadGroupRecord;
import htsjdk.samtools.SAMRecord;
import htsjdk.samtools.SamReader;
import htsjdk.samtools.SamReaderFactory;
import htsjdk.samtools.ValidationStringency;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import scala.Tuple2;

/** Turns one BAM file into piles, keyed by window. It expects bases, qualities and tidy CIGARs. */
final class Counter {
  private static final int EXCLUDED_FLAGS = 0x704;
  private static final int MIN_QUALITY = 13;
  /** Few enough to stay in the processor's cache. A pile that is written early is merged by its reducer. */
  private static final int OPEN_PILES = 16;

  /** The native inflater that GATK uses, and no checks that htsjdk can be spared. */
  private static final SamReaderFactory READERS =
      SamReaderFactory.makeDefault()
          .validationStringency(ValidationStringency.SILENT)
          .inflaterFactory(new IntelInflaterFactory());

  private final Genome genome;
  private final List<String> samples;
  private final Map<Long, Pile> open = new HashMap<>();
  private final List<Tuple2<Integer, byte[]>> written = new ArrayList<>();
  private final Output buffer = new Output(1 << 14, -1);

  private Genome.Contig contig;
  private int sample;
  private int strand;
  private long lastKey = -1;
  private Pile lastPile;

  Counter(Genome genome, List<String> samples) {
    this.genome = genome;
    this.samples = samples;
  }

  List<Tuple2<Integer, byte[]>> read(Path file) throws IOException {
    try (SamReader reads = READERS.open(file.toFile())) {
      var names = reads.getFileHeader().getReadGroups().stream().map(SAMReadGroupRecord::getSample);
      List<String> named = names.distinct().toList();
      sample = samples.indexOf(named.get(0));
      for (SAMRecord read : reads) {
        if ((read.getFlags() & EXCLUDED_FLAGS) != 0) {
          continue;
        }
        // To look at a read's group is to decode all of its tags.
        if (named.size() > 1) {
          sample = samples.indexOf(read.getReadGroup().getSample());
        }
        if (contig == null || !contig.name().equals(read.getReferenceName())) {
          contig = genome.named(read.getReferenceName());
        }
        if (open.size() > OPEN_PILES) {
          writeBefore(key(read.getAlignmentStart() - 1));
        }
        count(read);
      }
    }
    writeBefore(Long.MAX_VALUE);
    return written;
  }

  private void count(SAMRecord read) {
    byte[] bases = read.getReadBases();
    byte[] qualities = read.getBaseQualities();
    List<CigarElement> cigar = read.getCigar().getCigarElements();
    strand = read.getReadNegativeStrandFlag() ? 1 : 0;
    int position = read.getAlignmentStart() - 1;
    int at = 0;
    for (int step = 0; step < cigar.size(); step++) {
      CigarOperator operator = cigar.get(step).getOperator();
      int length = cigar.get(step).getLength();
      if (operator.isAlignment()) {
        align(position, length, bases, qualities, at);
        boolean followed = step + 1 < cigar.size() && cigar.get(step + 1).getOperator().isIndel();
        if (followed && qualities[at + length - 1] >= MIN_QUALITY) {
          anchor(position + length - 1, cigar.get(step + 1), bases, at + length - 1);
        }
      } else if (operator.consumesReferenceBases()) {
        skip(position, length, at < qualities.length && qualities[at] >= MIN_QUALITY);
      }
      position += operator.consumesReferenceBases() ? length : 0;
      at += operator.consumesReadBases() ? length : 0;
    }
  }

  private void align(int position, int length, byte[] bases, byte[] qualities, int at) {
    byte[] reference = contig.bases();
    for (int end = position + length; position < end; ) {
      Pile pile = pile(position);
      int offset = position % Pile.WIDTH;
      int count = Math.min(end - position, Pile.WIDTH - offset);
      pile.spans[strand][offset]++;
      pile.spans[strand][offset + count]--;
      int[] poor = pile.poor[strand];
      for (int i = 0; i < count; i++) {
        if (qualities[at + i] < MIN_QUALITY) {
          poor[offset + i]++;
        } else if (bases[at + i] != reference[position + i]) {
          int kind = "ACGT".indexOf(bases[at + i]);
          pile.add(Pile.mark(offset + i, kind < 0 ? Pile.OTHER : kind, strand));
        }
      }
      position += count;
      at += count;
    }
  }

  private void anchor(int position, CigarElement indel, byte[] bases, int at) {
    Pile pile = pile(position);
    int offset = position % Pile.WIDTH;
    if (bases[at] == contig.bases()[position]) {
      pile.add(Pile.mark(offset, Pile.OTHER, strand));
    }
    boolean deletes = indel.getOperator() == CigarOperator.D;
    String inserted = deletes ? "" : Table.letters(bases, at + 1, indel.getLength());
    pile.reads(new Pile.Indel(offset, deletes ? indel.getLength() : 0, inserted))[strand]++;
  }

  private void skip(int position, int length, boolean counts) {
    for (int end = position + length; position < end; position++) {
      Pile pile = pile(position);
      int offset = position % Pile.WIDTH;
      if (counts) {
        pile.spans[strand][offset]++;
        pile.spans[strand][offset + 1]--;
        pile.add(Pile.mark(offset, Pile.OTHER, strand));
      }
    }
  }

  private long key(int position) {
    return (long) (contig.firstWindow() + position / Pile.WIDTH) << 32 | sample;
  }

  private Pile pile(int position) {
    if (key(position) != lastKey) {
      lastKey = key(position);
      lastPile = open.computeIfAbsent(lastKey, absent -> new Pile());
    }
    return lastPile;
  }

  private void writeBefore(long limit) {
    for (long key : open.keySet().stream().filter(key -> key < limit).toList()) {
      buffer.clear();
      buffer.writeVarInt((int) key, true);
      open.remove(key).write(buffer);
      written.add(new Tuple2<>((int) (key >> 32), buffer.toBytes()));
    }
    lastKey = -1;
  }
}
