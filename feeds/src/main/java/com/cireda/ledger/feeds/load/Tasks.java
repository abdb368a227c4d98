package com.cireda.ledger.feeds.load;

import com.cireda.ledger.client.transport.ApiException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Runs blocking requests on virtual threads. */
final class Tasks {

  private Tasks() {}

  static CompletableFuture<Void> startTask(Runnable task) {
    return CompletableFuture.runAsync(task, Thread::startVirtualThread);
  }

  /** Waits for {@code task} and rethrows its exception. */
  static void joinTask(CompletableFuture<?> task) {
    try {
      task.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }

  /**
   * Sends {@code items} in one request. If the cluster refuses it, bisects until each refused item
   * is alone, so that the cluster's validation needs no copy here.
   */
  static <T> void sendIsolatingRefusals(
      List<T> items, Consumer<List<T>> sender, BiConsumer<T, ApiException> onRefusal) {
    if (items.isEmpty()) {
      return;
    }
    try {
      sender.accept(items);
    } catch (ApiException e) {
      if (!SourceSession.isRefusal(e)) {
        throw e;
      }
      if (items.size() == 1) {
        onRefusal.accept(items.getFirst(), e);
      } else {
        sendIsolatingRefusals(items.subList(0, items.size() / 2), sender, onRefusal);
        sendIsolatingRefusals(items.subList(items.size() / 2, items.size()), sender, onRefusal);
      }
    }
  }
}
