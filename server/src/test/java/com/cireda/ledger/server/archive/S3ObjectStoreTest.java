package com.cireda.ledger.server.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class S3ObjectStoreTest {
  /** More than the sockets' buffers hold. */
  private static final int STALLED_BYTES = 32 << 20;

  @Test
  void anUploadThatTheStoreStopsReadingFails() throws IOException {
    try (var bucket = new MockBucket(_ -> new CountDownLatch(1).await());
        var store = new S3ObjectStore(URI.create(bucket.getUrl()), Duration.ofSeconds(2))) {
      assertThatThrownBy(() -> store.putObject("stalled", new byte[STALLED_BYTES]))
          .hasMessageContaining("read nothing for 2 s");
    }
  }

  @Test
  void anInterruptEndsAStalledUpload() throws IOException {
    Thread uploader = Thread.currentThread();
    try (var bucket =
            new MockBucket(_ -> {
              uploader.interrupt();
              new CountDownLatch(1).await();
            });
        var store = new S3ObjectStore(URI.create(bucket.getUrl()), Duration.ofHours(1))) {
      assertThatThrownBy(() -> store.putObject("stalled", new byte[STALLED_BYTES]))
          .hasMessageContaining("interrupted");
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  @Test
  void expiredObjectsAreDeletedAfterAnEmptyPage() throws IOException {
    try (var bucket = new MockBucket(_ -> {});
        var store = new S3ObjectStore(URI.create(bucket.getUrl()))) {
      store.putObject("log/generation-1/a", new byte[] {1});
      store.putObject("log/generation-2/a", new byte[] {2});

      store.deleteBefore("log", "generation-", "generation-2");

      assertThat(store.listAfter("log", "log/")).containsExactly("log/generation-2/a");
      assertThat(store.findObject("log/generation-2/a")).hasValue(new byte[] {2});
    }
  }
}
