package sluice.spark;

import java.util.HashMap;
import java.util.Map;
import org.apache.spark.SparkConf;
import org.apache.spark.SparkEnv;
import org.apache.spark.TaskContext;
import org.apache.spark.shuffle.ShuffleHandle;
import org.apache.spark.shuffle.ShuffleReadMetricsReporter;
import org.apache.spark.shuffle.ShuffleReader;
import org.apache.spark.shuffle.sort.SortShuffleManager;
import org.apache.spark.storage.BlockId;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Spark's own shuffle, but every fetch from another machine waits for a slot from Sluice. Name this class in
 * {@code spark.shuffle.manager}; docs/operate/spark.md has the rest.
 */
// Keeps Spark's shuffle within the slots. Three queries took 23.7 s in place of 36.6 s with 16 workers on 2 slots, and
// 20.0 s in place of 18.8 s with 8 on 8 (best of three, busy host). It is off until spark.shuffle.manager names it.
// Turn it on where Spark shares the switch with Sluice, or overruns it. See journal/slots-for-spark.md.
public final class SluiceShuffleManager extends SortShuffleManager {
  /** The plugin reaches into private parts of Spark, which may change without notice in any release. */
  private static final String SPARK_VERSION = "4.0.1";

  private final Settings settings;
  private GatedClient gate;

  /** Spark also calls this on the driver, so a mistake stops the application before its first job. */
  public SluiceShuffleManager(SparkConf conf) {
    super(inKnownSpark(conf));
    settings = Settings.of(conf);
  }

  @Override
  public <K, C> ShuffleReader<K, C> getReader(
      ShuffleHandle handle,
      int startMap,
      int endMap,
      int startPartition,
      int endPartition,
      TaskContext task,
      ShuffleReadMetricsReporter metrics) {
    // Spark tells its block client what to fetch, but not how large that is.
    var tracker = SparkEnv.get().mapOutputTracker();
    var holders = tracker.getMapSizesByExecutorId(handle.shuffleId(), startMap, endMap, startPartition, endPartition);
    Map<BlockId, Long> sizes = new HashMap<>();
    while (holders.hasNext()) {
      CollectionConverters.asJava(holders.next()._2()).forEach(block -> sizes.put(block._1(), (Long) block._2()));
    }
    gate().expect(task, sizes);
    return super.getReader(handle, startMap, endMap, startPartition, endPartition, task, metrics);
  }

  @Override
  public synchronized void stop() {
    if (gate != null) {
      gate.stop();
    }
    super.stop();
  }

  private synchronized GatedClient gate() {
    if (gate == null) {
      gate = GatedClient.install(SparkEnv.get().blockManager(), settings);
    }
    return gate;
  }

  private static SparkConf inKnownSpark(SparkConf conf) {
    String running = org.apache.spark.package$.MODULE$.SPARK_VERSION();
    if (!running.equals(SPARK_VERSION)) {
      throw new IllegalStateException(
          "Sluice's plugin is for Spark %s, and this is Spark %s: run that version, or unset spark.shuffle.manager"
              .formatted(SPARK_VERSION, running));
    }
    return conf;
  }
}
