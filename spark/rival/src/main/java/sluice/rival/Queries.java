package sluice.rival;

import static org.apache.spark.sql.functions.expr;

import java.util.List;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Three everyday queries on made-up rows. Each shuffles about 100 bytes a row that do not compress. */
final class Queries {
  private static final long BASE = 0x9E3779B97F4A7C15L;

  /** Runs a query, and returns a checksum of every row of its result; for the sort, also of their order. */
  static String digest(SparkSession spark, String query, long rows) {
    return switch (query) {
      case "group-by" ->
          inAnyOrder(
              table(spark, rows, 0)
                  .groupBy(expr("pmod(key, " + (rows / 4 + 1) + ")"))
                  .agg(expr("count(*)"), expr("sort_array(collect_list(payload))")));
      case "join" -> inAnyOrder(table(spark, rows / 2, 0).hint("merge").join(table(spark, rows / 2, 1), "key"));
      case "sort" -> inOrder(table(spark, rows, 0).orderBy("key"));
      default -> throw new IllegalArgumentException("there is no job called " + query);
    };
  }

  private static Dataset<Row> table(SparkSession spark, long rows, int number) {
    String payload = "concat(unhex(sha2(concat(id, 'a%1$d'), 512)), unhex(sha2(concat(id, 'b%1$d'), 256)))";
    return spark.range(rows).selectExpr("xxhash64(id) AS key", payload.formatted(number) + " AS payload");
  }

  private static String inAnyOrder(Dataset<Row> result) {
    return result.selectExpr("count(*)", "sum(cast(xxhash64(*) AS decimal(38)))").first().mkString(" ");
  }

  /** A polynomial in the rows' hashes, which does not depend on where the partitions are cut. */
  private static String inOrder(Dataset<Row> result) {
    MapPartitionsFunction<Row, Tuple2<Long, Long>> fold =
        hashes -> {
          long sum = 0;
          long power = 1;
          for (; hashes.hasNext(); power *= BASE) {
            sum = sum * BASE + hashes.next().getLong(0);
          }
          return List.of(new Tuple2<>(sum, power)).iterator();
        };
    var pairs = Encoders.tuple(Encoders.LONG(), Encoders.LONG());
    long sum = 0;
    for (var part : result.selectExpr("xxhash64(*)").mapPartitions(fold, pairs).collectAsList()) {
      sum = sum * part._2() + part._1();
    }
    return Long.toHexString(sum);
  }
}
