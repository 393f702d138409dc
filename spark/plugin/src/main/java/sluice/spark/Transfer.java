package sluice.spark;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.io.IOException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.client.TransportClient;
import org.apache.spark.network.shuffle.BlockFetchingListener;

/**
 * One try at a fetch, under one lease, on a connection of its own.
 *
 * <p>Spark would share a connection among all fetches from a peer. One of its own can be reset when the lease
 * ends, which is the only way that a receiver has of stopping a sender. Its receive buffer is bounded, for
 * that much can still arrive while this process is paused.
 *
 * <p>Once it is connected, all of its work is done on the connection's own thread.
 */
final class Transfer extends ChannelInboundHandlerAdapter implements BlockFetchingListener {
  private final Session session;
  private final long id;
  private final Fetch fetch;
  private final Runnable finished;

  private volatile TransportClient client;
  private volatile boolean aborted;
  private volatile boolean over;
  /** Zero until the first grant. */
  private long untilUs;

  private int blocksToCome;
  private long receivedBytes;
  private Future<?> alarm;

  Transfer(Session session, long id, Fetch fetch, Runnable finished) {
    this.session = session;
    this.id = id;
    this.fetch = fetch;
    this.finished = finished;
  }

  /** Blocks. It asks for no block yet. */
  void connect() throws Exception {
    client = fetch.connect();
    Channel channel = client.getChannel();
    channel.eventLoop().execute(() -> {
      if (aborted || !channel.isActive()) {
        end(new IOException("it took too long to connect to " + fetch.machine + ", or it hung up"));
      } else {
        channel.config().setOption(ChannelOption.SO_RCVBUF, session.bufferBytes);
        channel.pipeline().addFirst(this);
        session.ready(id);
      }
    });
  }

  /** Starts the fetch or extends its lease. A lease that has run out is not revived. */
  void grant(long newUntilUs) {
    client.getChannel().eventLoop().execute(() -> {
      if (untilUs == 0) {
        untilUs = newUntilUs;
        if (holdsLease()) {
          watch();
          start();
        }
      } else if (holdsLease()) {
        untilUs = newUntilUs;
      }
    });
  }

  void abort() {
    aborted = true;
    if (client != null) {
      client.getChannel().eventLoop().execute(() -> end(new IOException("Sluice took the slot back")));
    }
  }

  /** Whether the leader is done with it. */
  boolean isOver() {
    return over || aborted;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf bytes = (ByteBuf) message;
    receivedBytes += bytes.readableBytes();
    if (holdsLease()) {
      context.fireChannelRead(bytes);
    } else {
      bytes.release();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    end(new IOException(fetch.machine + " closed the connection"));
    context.fireChannelInactive();
  }

  @Override
  public void onBlockFetchSuccess(String block, ManagedBuffer data) {
    fetch.deliver(block, data);
    if (--blocksToCome == 0) {
      end(null);
    }
  }

  @Override
  public void onBlockFetchFailure(String block, Throwable failure) {
    end(failure);
  }

  private void start() {
    try {
      blocksToCome = fetch.start(client, this);
      if (blocksToCome == 0) {
        end(null);
      }
    } catch (RuntimeException failure) {
      end(failure);
    }
  }

  /** Wakes for each report of progress, and at the end of the lease. */
  private void watch() {
    long sleepUs = Math.min(session.progressEveryUs, untilUs - Session.nowUs());
    alarm = client.getChannel().eventLoop().schedule(() -> {
      if (holdsLease()) {
        session.progress(id, receivedBytes);
        watch();
      }
    }, sleepUs, TimeUnit.MICROSECONDS);
  }

  private boolean holdsLease() {
    if (!over && Session.nowUs() >= untilUs) {
      end(new IOException("the lease on a slot for " + fetch.machine + " ran out"));
    }
    return !over;
  }

  /** Only a transfer that has its last byte returns its slot. Any other leaves the leader to wait it out. */
  private void end(Throwable failure) {
    if (over) {
      return;
    }
    if (failure == null) {
      session.drained(id);
      over = true;
      client.close();
      finished.run();
    } else {
      fetch.note(failure);
      session.broken(id, failure.getClass().getSimpleName());
      over = true;
      if (client.getChannel().isActive()) {
        client.getChannel().config().setOption(ChannelOption.SO_LINGER, 0);
        client.close();
      }
    }
    if (alarm != null) {
      alarm.cancel(false);
    }
  }
}
