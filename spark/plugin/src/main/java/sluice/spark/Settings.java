package sluice.spark;

import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.spark.SparkConf;

/**
 * The {@code spark.sluice.*} settings.
 *
 * @param credential null for plain text
 */
record Settings(
    List<String> schedulers, Path credential, String user, Map<String, String> machines, Duration timeout) {

  static Settings of(SparkConf conf) {
    List<String> schedulers = list(conf, "spark.sluice.schedulers");
    require(
        !schedulers.isEmpty() && schedulers.stream().allMatch(address -> address.matches(".+:\\d{1,5}")),
        "set spark.sluice.schedulers to the schedulers' addresses, as HOST:PORT,HOST:PORT,...");
    // spark.sluice.plaintext saves issuing a credential; its gain for Spark was not measured. It is off since the
    // session with the schedulers is then neither encrypted nor authenticated. Turn it on only for a cluster without
    // credentials. No journal entry treats this setting; journal/cost-of-tls.md has the cost of TLS for Sluice's own
    // nodes.
    String credential = conf.get("spark.sluice.credential", "");
    require(
        credential.isEmpty() == conf.getBoolean("spark.sluice.plaintext", false),
        "set either spark.sluice.credential to a file from `sluice credentials issue`, or spark.sluice.plaintext=true");
    require(
        !conf.getBoolean("spark.shuffle.push.enabled", false),
        "pushed blocks would cross the switch without a slot: unset spark.shuffle.push.enabled");
    // spark.sluice.machines keeps a fetch and a native transfer out of one port; the gain was not measured. It is empty
    // since only the operator knows the names. Set it where Spark's name for a host is not Sluice's. No journal entry
    // treats it; docs/operate/spark.md does.
    Map<String, String> machines = new HashMap<>();
    for (String entry : list(conf, "spark.sluice.machines")) {
      String[] names = entry.split("=");
      require(names.length == 2, "write spark.sluice.machines as HOST=MACHINE,..., not " + entry);
      machines.put(names[0], names[1]);
    }
    return new Settings(
        schedulers,
        credential.isEmpty() ? null : Path.of(credential),
        conf.get("spark.sluice.user", System.getenv().getOrDefault("SPARK_USER", System.getProperty("user.name"))),
        machines,
        Duration.ofMillis(conf.getTimeAsMs("spark.sluice.timeout", "60s")));
  }

  /** Sluice's name for the machine that Spark calls {@code host}. */
  String machine(String host) {
    return machines.getOrDefault(host, host);
  }

  private static List<String> list(SparkConf conf, String key) {
    String value = conf.get(key, "").strip();
    return value.isEmpty() ? List.of() : List.of(value.split("\\s*,\\s*"));
  }

  private static void require(boolean holds, String advice) {
    if (!holds) {
      throw new IllegalArgumentException("Sluice: " + advice);
    }
  }
}
