package com.cireda.ledger.simulator.feeds;

import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.Slice;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.cireda.ledger.simulator.population.Fact;
import com.cireda.ledger.simulator.population.Member;
import com.cireda.ledger.simulator.population.Population;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;

/** Writes the population's members and facts, which the history omits. */
public final class PopulationLoader {
  private static final int MEMBERS_PER_BLOCK = 1000;
  private static final int ROWS_PER_REQUEST = 2000;
  private static final int ENROLMENT_CONCURRENCY = 12;
  private static final int FACT_CONCURRENCY = 24;

  private final Population population;
  private final Sources sources;
  private final Transport transport;
  private final String adminToken;
  private final LongAdder memberCount = new LongAdder();
  private final LongAdder factCount = new LongAdder();

  public PopulationLoader(
      Population population, Sources sources, Transport transport, String adminToken) {
    this.population = population;
    this.sources = sources;
    this.transport = transport;
    this.adminToken = adminToken;
  }

  /** Loads the blocks of members in {@code shard}. Repeating it after a failure is harmless. */
  public void loadShard(Slice shard) throws IOException, InterruptedException {
    List<Integer> blockIndexes =
        shard.listIndexes(Math.ceilDiv(population.getMemberCount(), MEMBERS_PER_BLOCK));
    TaskGroup.runForEach(blockIndexes, ENROLMENT_CONCURRENCY, this::enrollBlock);
    Queue<Integer> remaining = new ConcurrentLinkedQueue<>(blockIndexes);
    TaskGroup.runForEach(
        Collections.nCopies(FACT_CONCURRENCY, remaining), FACT_CONCURRENCY, this::sendFacts);
  }

  public long getMemberCount() {
    return memberCount.sum();
  }

  public long getFactCount() {
    return factCount.sum();
  }

  private void enrollBlock(int blockIndex) {
    List<Member> members = streamBlock(blockIndex).mapToObj(population::getMember).toList();
    transport.execute(Request.of("POST", "/v1/members", adminToken, Map.of("members", members)));
    memberCount.add(members.size());
  }

  private void sendFacts(Queue<Integer> blockIndexes) throws IOException {
    Map<String, List<Fact>> batches = new TreeMap<>();
    for (Integer blockIndex; (blockIndex = blockIndexes.poll()) != null; ) {
      for (int memberIndex : streamBlock(blockIndex).toArray()) {
        for (Fact fact : population.generateFacts(memberIndex)) {
          List<Fact> batch = batches.computeIfAbsent(fact.sourceId(), _ -> new ArrayList<>());
          batch.add(fact);
          if (batch.size() == ROWS_PER_REQUEST) {
            flushBatch(batch);
          }
        }
      }
    }
    for (List<Fact> batch : batches.values()) {
      flushBatch(batch);
    }
  }

  private void flushBatch(List<Fact> batch) throws IOException {
    if (!batch.isEmpty()) {
      transport.execute(sources.createRowsRequest(batch.getFirst().sourceId(), batch));
      factCount.add(batch.size());
      batch.clear();
    }
  }

  private IntStream streamBlock(int blockIndex) {
    int first = blockIndex * MEMBERS_PER_BLOCK;
    return IntStream.range(first, Math.min(first + MEMBERS_PER_BLOCK, population.getMemberCount()));
  }
}
