package com.cireda.ledger.simulator.run;

import com.cireda.ledger.simulator.feeds.FeedWorker;
import com.cireda.ledger.simulator.measure.RunPlan;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.Worker;
import com.cireda.ledger.simulator.tablets.TabletWorker;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A slice of the feed {@code feedName}, or of the tablets if that is null. */
record WorkerTask(RunPlan plan, @Nullable String feedName, Slice slice) {
  Worker prepareWorker() throws IOException, InterruptedException {
    return feedName == null ? new TabletWorker(plan, slice) : new FeedWorker(plan, feedName, slice);
  }
}
