package sluice.rival;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import org.apache.spark.Partitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.api.java.JavaSparkContext;
import scala.Tuple2;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.CollectionConverters;
import scala.reflect.ClassTag;

/**
 * The counts of docs/reference/counting.md, with the default options, as one would get them from Spark with care.
 *
 * <p>Tasks read only files on their own machine, and combine reads into one {@link Pile} for each window and
 * sample before anything is shuffled. Reducers take ranges of windows and write a BGZF part each; the parts in
 * order are the VCF. There is no index and no second copy, and the input is trusted.
 */
final class Variants {
  /**
   * @param manifest stands for a file system's list of locations. It has a line for each copy of each file:
   *     the host, the sample, the size and the path, parted by tabs
   */
  static String count(JavaSparkContext spark, String manifest, String fasta, String output) throws IOException {
    List<Copy> copies = Files.readAllLines(Path.of(manifest)).stream().map(Copy::parse).toList();
    List<String> samples = new ArrayList<>(new TreeSet<>(copies.stream().map(Copy::sample).toList()));
    int windows = Genome.at(fasta).windows();
    int reducers = spark.getConf().getInt("spark.rival.reducers", spark.defaultParallelism());
    Files.createDirectories(Path.of(output));

    JavaPairRDD<Integer, byte[]> piles =
        tasks(spark, copies)
            .flatMap(List::iterator)
            .flatMapToPair(file -> new Counter(Genome.at(fasta), samples).read(Path.of(file)).iterator());
    long rows =
        piles
            .repartitionAndSortWithinPartitions(new Ranges(windows, reducers))
            .mapPartitionsWithIndex(
                (part, sorted) -> List.of(Table.write(Genome.at(fasta), samples, part, sorted, output)).iterator(),
                true)
            .fold(0L, Long::sum);
    return rows + " rows";
  }

  /** Packs the files into a few even tasks for each host, since every task costs a block for every reducer. */
  private static JavaRDD<List<String>> tasks(JavaSparkContext spark, List<Copy> copies) {
    int perHost = spark.getConf().getInt("spark.rival.tasksPerHost", 1);
    List<Tuple2<List<String>, Seq<String>>> tasks = new ArrayList<>();
    share(copies)
        .forEach(
            (host, files) -> {
              for (int task = 0; task < perHost; task++) {
                List<String> paths = new ArrayList<>();
                for (int file = task; file < files.size(); file += perHost) {
                  paths.add(files.get(file).path());
                }
                tasks.add(new Tuple2<>(paths, CollectionConverters.asScala(List.of(host)).toList()));
              }
            });
    ClassTag<List<String>> tag = ClassTag.apply(List.class);
    return JavaRDD.fromRDD(spark.sc().makeRDD(CollectionConverters.asScala(tasks).toList(), tag), tag);
  }

  /** Gives each file to one of its holders, and moves files for as long as that evens out their bytes. */
  private static Map<String, List<Copy>> share(List<Copy> copies) {
    Map<Path, Copy> chosen = new HashMap<>();
    Map<String, Long> load = new HashMap<>();
    for (boolean moved = true; moved; ) {
      moved = false;
      for (Copy copy : copies) {
        Copy earlier = chosen.get(copy.name());
        if (earlier == null || load.getOrDefault(copy.host(), 0L) + copy.bytes() < load.get(earlier.host())) {
          if (earlier != null) {
            load.merge(earlier.host(), -copy.bytes(), Long::sum);
          }
          load.merge(copy.host(), copy.bytes(), Long::sum);
          chosen.put(copy.name(), copy);
          moved = true;
        }
      }
    }
    Map<String, List<Copy>> shares = new TreeMap<>();
    chosen.values().stream()
        .sorted(Comparator.comparing(Copy::bytes))
        .forEach(copy -> shares.computeIfAbsent(copy.host(), host -> new ArrayList<>()).add(copy));
    return shares;
  }

  private record Copy(String host, String sample, long bytes, String path, Path name) {
    static Copy parse(String line) {
      String[] fields = line.split("\t");
      return new Copy(fields[0], fields[1], Long.parseLong(fields[2]), fields[3], Path.of(fields[3]).getFileName());
    }
  }

  /** Equal ranges of windows. Piles are of much the same size, so this spares a pass to sample them. */
  private static final class Ranges extends Partitioner {
    private final int windows;
    private final int parts;

    Ranges(int windows, int parts) {
      this.windows = windows;
      this.parts = parts;
    }

    @Override
    public int numPartitions() {
      return parts;
    }

    @Override
    public int getPartition(Object window) {
      return (int) ((long) (Integer) window * parts / windows);
    }
  }
}
