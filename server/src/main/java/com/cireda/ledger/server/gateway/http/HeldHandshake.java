package com.cireda.ledger.server.gateway.http;

import com.cireda.ledger.server.gateway.admission.Admission;
import com.cireda.ledger.server.gateway.admission.Handshake;
import io.netty.channel.Channel;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;

/** A connection whose {@code keyExchange} runs on its event loop when admission allows it. */
record HeldHandshake(Channel channel, Admission admission, Runnable keyExchange)
    implements Handshake {
  /** The usual time from the key exchange to the request, which admission counts from then on. */
  private static final long REQUEST_DELAY_MILLIS = 50;

  @Override
  public boolean isAbandoned() {
    return !channel.isActive();
  }

  @Override
  public void start() {
    try {
      channel.eventLoop().execute(this::runKeyExchange);
    } catch (RejectedExecutionException _) {
      // The server has stopped, and has closed the connection.
    }
  }

  private void runKeyExchange() {
    var _ =
        channel
            .eventLoop()
            .schedule(admission::finishHandshake, REQUEST_DELAY_MILLIS, TimeUnit.MILLISECONDS);
    keyExchange.run();
  }
}
