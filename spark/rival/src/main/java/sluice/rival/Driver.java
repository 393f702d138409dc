package sluice.rival;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.util.Map;
import java.util.TreeMap;
import org.apache.spark.api.java.JavaSparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerStageCompleted;
import org.apache.spark.scheduler.StageInfo;
import org.apache.spark.sql.SparkSession;

/**
 * One application that stays up, so that its executors stay warm. It runs a job for each line of its
 * standard input, whose words are parted by tabs, and answers with a line of JSON.
 */
public final class Driver {
  public static void main(String[] arguments) throws Exception {
    SparkSession spark = SparkSession.builder().appName("rival").getOrCreate();
    var orders = new BufferedReader(new InputStreamReader(System.in));
    for (String line; (line = orders.readLine()) != null; ) {
      var stages = new Stages();
      spark.sparkContext().addSparkListener(stages);
      Map<String, Object> report = new TreeMap<>();
      try {
        report.put("answer", run(spark, line.split("\t")));
      } catch (Exception failure) {
        report.put("error", failure.toString());
      }
      report.put("wall_s", (System.nanoTime() - stages.beganNs) / 1e9);
      spark.sparkContext().listenerBus().waitUntilEmpty();
      spark.sparkContext().removeSparkListener(stages);
      report.put("mapped_s", stages.mappedS);
      report.put("shuffle_bytes", stages.remoteBytes);
      report.put("failed_stages", stages.failures);
      System.out.println(new ObjectMapper().writeValueAsString(report));
    }
    spark.stop();
  }

  private static String run(SparkSession spark, String[] words) throws Exception {
    return switch (words[0]) {
      case "executors" -> awaitExecutors(spark, Integer.parseInt(words[1]));
      case "variants" ->
          Variants.count(new JavaSparkContext(spark.sparkContext()), words[1], words[2], words[3]);
      default -> Queries.digest(spark, words[0], Long.parseLong(words[1]));
    };
  }

  private static String awaitExecutors(SparkSession spark, int count) throws InterruptedException {
    while (spark.sparkContext().getExecutorIds().size() < count) {
      Thread.sleep(100);
    }
    return "up";
  }

  /** Spark's own account of a job's stages. */
  private static final class Stages extends SparkListener {
    final long beganNs = System.nanoTime();
    final long beganUnixMs = System.currentTimeMillis();
    double mappedS;
    long remoteBytes;
    int failures;

    @Override
    public void onStageCompleted(SparkListenerStageCompleted completed) {
      StageInfo stage = completed.stageInfo();
      failures += stage.failureReason().isDefined() ? 1 : 0;
      remoteBytes += stage.taskMetrics().shuffleReadMetrics().remoteBytesRead();
      if (mappedS == 0) {
        mappedS = ((Long) stage.completionTime().get() - beganUnixMs) / 1e3;
      }
    }
  }
}
