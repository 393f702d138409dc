package sluice.spark;

import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.shuffle.BlockFetchingListener;

/** Some blocks of one peer, for one loan. However many transfers it takes, Spark hears of each block once. */
final class Fetch {
  /** Has Spark ask for these blocks on this connection. */
  interface Starter {
    void start(TransportClient client, String[] blocks, BlockFetchingListener listener);
  }

  final String machine;
  final long bytes;

  private final Set<String> missing;
  private final Callable<TransportClient> connector;
  private final Starter starter;
  private final BlockFetchingListener spark;
  private volatile Throwable lastFailure;

  Fetch(
      String machine,
      long bytes,
      List<String> blocks,
      Callable<TransportClient> connector,
      Starter starter,
      BlockFetchingListener spark) {
    this.machine = machine;
    this.bytes = bytes;
    this.missing = new LinkedHashSet<>(blocks);
    this.connector = connector;
    this.starter = starter;
    this.spark = spark;
  }

  TransportClient connect() throws Exception {
    return connector.call();
  }

  /** Asks for the blocks that are still missing. Returns how many those are. */
  synchronized int start(TransportClient client, BlockFetchingListener listener) {
    String[] blocks = missing.toArray(String[]::new);
    if (blocks.length > 0) {
      starter.start(client, blocks, listener);
    }
    return blocks.length;
  }

  synchronized void deliver(String block, ManagedBuffer data) {
    if (missing.remove(block)) {
      spark.onBlockFetchSuccess(block, data);
    }
  }

  void note(Throwable failure) {
    lastFailure = failure;
  }

  /** Spark decides by the kind of failure whether to try again, so it gets the one that it would have seen. */
  void giveUp(String why) {
    fail(lastFailure != null ? lastFailure : new IOException("Sluice lends no slot for " + machine + ": " + why));
  }

  synchronized void fail(Throwable failure) {
    missing.forEach(block -> spark.onBlockFetchFailure(block, failure));
    missing.clear();
  }
}
