package sluice.rival;

import htsjdk.samtools.reference.ReferenceSequence;
import htsjdk.samtools.reference.ReferenceSequenceFileFactory;
import htsjdk.samtools.util.SequenceUtil;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** A reference, loaded once for each process, and cut into windows that are numbered in its order. */
final class Genome {
  private static final Map<String, Genome> LOADED = new ConcurrentHashMap<>();

  record Contig(String name, byte[] bases, int firstWindow) {}

  private final Map<String, Contig> byName = new HashMap<>();
  private final TreeMap<Integer, Contig> byWindow = new TreeMap<>();
  private int windows;

  static Genome at(String fasta) {
    return LOADED.computeIfAbsent(fasta, Genome::new);
  }

  private Genome(String fasta) {
    try (var file = ReferenceSequenceFileFactory.getReferenceSequenceFile(Path.of(fasta))) {
      for (ReferenceSequence next; (next = file.nextSequence()) != null; ) {
        var contig = new Contig(next.getName(), SequenceUtil.upperCase(next.getBases()), windows);
        byName.put(contig.name(), contig);
        byWindow.put(windows, contig);
        windows += next.length() / Pile.WIDTH + 1;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  int windows() {
    return windows;
  }

  Contig named(String name) {
    return byName.get(name);
  }

  Contig holding(int window) {
    return byWindow.floorEntry(window).getValue();
  }
}
