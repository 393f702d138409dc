package sluice.rival;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.esotericsoftware.kryo.io.Input;
import com.intel.gkl.compression.IntelDeflaterFactory;
import htsjdk.samtools.util.BlockCompressedOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import scala.Tuple2;

/** Turns the piles of a range of windows into a part of the VCF. */
final class Table {
  private static final int MIN_READS = 3;
  private static final int FASTEST = 1;
  private static final IntelDeflaterFactory DEFLATERS = new IntelDeflaterFactory();
  private static final int[] NO_READS = new int[2];

  /** An SNV has a kind and no indel. */
  private record Allele(int offset, String reference, String alternative, int kind, Pile.Indel indel) {}

  private final Genome.Contig contig;
  private final int start;
  private final Pile[] piles;

  private Table(Genome genome, int window, int samples) {
    contig = genome.holding(window);
    start = (window - contig.firstWindow()) * Pile.WIDTH;
    piles = new Pile[samples];
    Arrays.setAll(piles, sample -> new Pile());
  }

  /** Returns the number of rows. */
  static long write(
      Genome genome, List<String> samples, int part, Iterator<Tuple2<Integer, byte[]>> sorted, String folder)
      throws IOException {
    var file = new File(folder, "part-%05d.gz".formatted(part));
    try (var out = new BlockCompressedOutputStream(file, FASTEST, DEFLATERS)) {
      if (part == 0) {
        String columns = "#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t" + String.join("\t", samples);
        out.write(("##fileformat=VCFv4.2\n" + columns + "\n").getBytes(ISO_8859_1));
      }
      long rows = 0;
      for (var next = sorted.hasNext() ? sorted.next() : null; next != null; ) {
        int window = next._1();
        var table = new Table(genome, window, samples.size());
        for (; next != null && next._1() == window; next = sorted.hasNext() ? sorted.next() : null) {
          var in = new Input(next._2());
          table.piles[in.readVarInt(true)].merge(in);
        }
        rows += table.writeRows(out);
      }
      return rows;
    }
  }

  static String letters(byte[] bases, int from, int count) {
    var letters = new StringBuilder(count);
    for (int i = from; i < from + count; i++) {
      letters.append("ACGT".indexOf(bases[i]) < 0 ? 'N' : (char) bases[i]);
    }
    return letters.toString();
  }

  private int writeRows(OutputStream out) throws IOException {
    var order = Comparator.comparingInt(Allele::offset).thenComparing(Allele::reference);
    Set<Allele> alleles = new TreeSet<>(order.thenComparing(Allele::alternative));
    for (Pile pile : piles) {
      pile.settle();
      nominate(pile, alleles);
    }
    var cells = new StringBuilder();
    for (Allele allele : alleles) {
      cells.setLength(0);
      out.write(tally(allele, cells).getBytes(ISO_8859_1));
      out.write(cells.append('\n').toString().getBytes(ISO_8859_1));
    }
    return alleles.size();
  }

  private void nominate(Pile pile, Set<Allele> alleles) {
    for (int i = 0, run = 0; i < pile.markCount; i++) {
      run = i > 0 && pile.marks[i] >> 1 == pile.marks[i - 1] >> 1 ? run + 1 : 1;
      int offset = pile.marks[i] >> 4;
      int kind = pile.marks[i] >> 1 & 7;
      if (run == MIN_READS && kind != Pile.OTHER) {
        alleles.add(new Allele(offset, reference(offset, 1), "ACGT".substring(kind, kind + 1), kind, null));
      }
    }
    pile.indels.forEach(
        (indel, reads) -> {
          if (reads[0] + reads[1] >= MIN_READS) {
            String reference = reference(indel.offset(), 1 + indel.deleted());
            alleles.add(new Allele(indel.offset(), reference, reference.charAt(0) + indel.inserted(), -1, indel));
          }
        });
  }

  private String reference(int offset, int length) {
    return letters(contig.bases(), start + offset, length);
  }

  /** Appends each sample's cell, and returns the columns that go before them. */
  private String tally(Allele allele, StringBuilder cells) {
    int offset = allele.offset();
    int covered = 0;
    int[] sums = new int[7];
    for (Pile pile : piles) {
      int[] same = {pile.spans[0][offset] - pile.poor[0][offset], pile.spans[1][offset] - pile.poor[1][offset]};
      int depth = same[0] + same[1];
      int[] other = allele.indel() == null ? new int[2] : pile.indels.getOrDefault(allele.indel(), NO_READS);
      for (int i = pile.firstMark(offset); i < pile.markCount && pile.marks[i] >> 4 == offset; i++) {
        same[pile.marks[i] & 1]--;
        if ((pile.marks[i] >> 1 & 7) == allele.kind()) {
          other[pile.marks[i] & 1]++;
        }
      }
      int[] numbers = {depth, same[0] + same[1], other[0] + other[1], same[0], other[0], same[1], other[1]};
      for (int i = 0; i < numbers.length; i++) {
        cells.append("\t:,:,:,".charAt(i)).append(numbers[i]);
        sums[i] += numbers[i];
      }
      covered += depth > 0 ? 1 : 0;
    }
    return contig.name() + "\t" + (start + offset + 1) + "\t.\t" + allele.reference() + "\t" + allele.alternative()
        + "\t.\t.\tNS=" + covered + ";DP=" + sums[0] + ";AD=" + sums[1] + "," + sums[2]
        + ";ADF=" + sums[3] + "," + sums[4] + ";ADR=" + sums[5] + "," + sums[6] + "\tDP:AD:ADF:ADR";
  }
}
