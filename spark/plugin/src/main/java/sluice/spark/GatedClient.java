package sluice.spark;

import com.codahale.metrics.MetricSet;
import java.io.IOException;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.apache.spark.TaskContext;
import org.apache.spark.network.client.TransportClientFactory;
import org.apache.spark.network.shuffle.BlockFetchingListener;
import org.apache.spark.network.shuffle.BlockStoreClient;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.OneForOneBlockFetcher;
import org.apache.spark.network.shuffle.RetryingBlockTransferor;
import org.apache.spark.network.util.TransportConf;
import org.apache.spark.storage.BlockId;
import org.apache.spark.storage.BlockManager;
import org.apache.spark.storage.ShuffleBlockBatchId;
import org.apache.spark.storage.ShuffleBlockId;
import org.apache.spark.util.TaskCompletionListener;

/**
 * Takes the place of the client through which Spark fetches shuffle blocks. It uses that client's connection
 * factory, so Spark's authentication and encryption apply as before, and so do its retries.
 */
final class GatedClient extends BlockStoreClient {
  /** Keeps a request so small that it is not itself a transfer, in the other direction. */
  private static final int BLOCKS_PER_LOAN = 32;

  private final BlockStoreClient stock;
  private final Settings settings;
  private final String machine;
  private final Borrower borrower;
  private final Map<Long, Map<BlockId, Long>> sizesByTask = new ConcurrentHashMap<>();

  /** Spark has no setting for this client, and its reader takes no other than the block manager's. */
  static GatedClient install(BlockManager manager, Settings settings) {
    try {
      var gate = new GatedClient(manager.blockStoreClient(), settings, manager.blockManagerId().host());
      field(BlockManager.class, "blockStoreClient").set(manager, gate);
      return gate;
    } catch (ReflectiveOperationException failure) {
      throw new IllegalStateException("Sluice's plugin does not fit this build of Spark", failure);
    }
  }

  private GatedClient(BlockStoreClient stock, Settings settings, String host) throws ReflectiveOperationException {
    this.stock = stock;
    this.settings = settings;
    clientFactory = (TransportClientFactory) field(BlockStoreClient.class, "clientFactory").get(stock);
    transportConf = (TransportConf) field(BlockStoreClient.class, "transportConf").get(stock);
    appId = (String) field(BlockStoreClient.class, "appId").get(stock);
    machine = settings.machine(host);
    borrower = new Borrower(settings, machine);
  }

  /** Notes the sizes of blocks that a task is about to fetch. */
  void expect(TaskContext task, Map<BlockId, Long> sizes) {
    sizesByTask.computeIfAbsent(task.taskAttemptId(), id -> new ConcurrentHashMap<>()).putAll(sizes);
    task.addTaskCompletionListener((TaskCompletionListener) done -> sizesByTask.remove(done.taskAttemptId()));
  }

  @Override
  public void fetchBlocks(
      String host, int port, String executor, String[] blocks, BlockFetchingListener spark, DownloadFileManager files) {
    String from = settings.machine(host);
    if (from.equals(machine)) {
      stock.fetchBlocks(host, port, executor, blocks, spark, files);
      return;
    }
    TaskContext task = TaskContext.get();
    Map<BlockId, Long> sizes = task == null ? Map.of() : sizesByTask.getOrDefault(task.taskAttemptId(), Map.of());
    Fetch.Starter starter =
        (client, some, listener) ->
            new OneForOneBlockFetcher(client, appId, executor, some, listener, transportConf, files).start();
    RetryingBlockTransferor.BlockTransferStarter borrow =
        (missing, listener) -> {
          for (int first = 0; first < missing.length; first += BLOCKS_PER_LOAN) {
            List<String> some = List.of(missing).subList(first, Math.min(first + BLOCKS_PER_LOAN, missing.length));
            long bytes = some.stream().mapToLong(block -> size(BlockId.apply(block), sizes)).sum();
            borrower.borrow(
                new Fetch(
                    from,
                    bytes,
                    some,
                    () -> clientFactory.createUnmanagedClient(host, port),
                    starter,
                    (BlockFetchingListener) listener));
          }
        };
    new RetryingBlockTransferor(transportConf, borrow, blocks, spark).start();
  }

  @Override
  public MetricSet shuffleMetrics() {
    return stock.shuffleMetrics();
  }

  @Override
  public void close() throws IOException {
    stock.close();
  }

  void stop() {
    borrower.stop();
  }

  private static long size(BlockId block, Map<BlockId, Long> sizes) {
    if (block instanceof ShuffleBlockBatchId batch) {
      return IntStream.range(batch.startReduceId(), batch.endReduceId())
          .mapToLong(reducer -> size(new ShuffleBlockId(batch.shuffleId(), batch.mapId(), reducer), sizes))
          .sum();
    }
    return sizes.getOrDefault(block, 0L);
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
