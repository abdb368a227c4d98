package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Proposal;
import com.cireda.ledger.service.view.PackageView;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * One seeded run: rounds of concurrent requests under faults, each followed by recomputation until
 * no member is pending.
 */
final class Simulation {
  private static final long START_TIME =
      TimeUnit.SECONDS.toMicros(Instant.parse("2027-01-07T12:00:00Z").getEpochSecond());
  private static final int ROUND_COUNT = 4;
  private static final int REQUESTS_PER_ROUND = 70;
  private static final int DEVICE_COUNT = 4;

  private final Random random;
  private final Coverage coverage;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private final Writers writers;
  private final PatientWriters patients;
  private final Readers readers;
  private final SimulatedConsumer consumer;
  private final List<Runnable> weightedRequests = new ArrayList<>();
  private final long setUpTime;

  Simulation(long seed, Coverage coverage) {
    // Consecutive seeds of java.util.Random start with similar values.
    random = new Random(new Random(seed).nextLong());
    this.coverage = coverage;
    scheduler = new Scheduler(random);
    cluster = new SimulatedCluster(random, scheduler, coverage, START_TIME);
    client = new Client(cluster, coverage);
    var checks = new AnswerChecks(coverage);
    writers = new Writers(random, client, cluster);
    readers = new Readers(client, checks, random);
    consumer = new SimulatedConsumer(random, client, coverage);
    writers.setUp();
    setUpTime = cluster.getLastPosition().systemTime();
    writers.putVisits();
    var packages = new ArrayList<PackageView>();
    for (int index = 0; index < DEVICE_COUNT; index++) {
      var principal = writers.registerDevice("d" + index, "c" + index % 2);
      addRequest(7, new SimulatedDevice(principal, random, client, checks, packages)::performSync);
    }
    addRequest(25, writers::ingestBatch);
    addRequest(6, writers::ingestFiledRow);
    patients = new PatientWriters(random, client, cluster, coverage);
    addRequest(random.nextInt(4), patients::sendStatement);
    addRequest(random.nextInt(2), patients::sendEvent);
    addRequest(6, writers::sendHeartbeats);
    addRequest(3, writers::advanceClock);
    addRequest(2, writers::putVisits);
    addRequest(3, writers::linkIdentifier);
    addRequest(random.nextInt(4) == 0 ? 25 : 4, writers::changeIdentity);
    addRequest(1, writers::reconfigureSource);
    addRequest(random.nextInt(2), writers::activateNextBundle);
    addRequest(6, this::recomputeRandomPartition);
    addRequest(6, () -> readers.readAdvice(writers.pickMemberId(), OptionalLong.empty()));
    addRequest(2, () -> readers.readFacts(writers.pickMemberId(), OptionalLong.empty()));
    addRequest(1, () -> readers.readActions(writers.pickMemberId(), OptionalLong.empty()));
    addRequest(1, () -> readers.readReviews(false));
    addRequest(2, readers::readSources);
    addRequest(3, consumer::consumePage);
    addRequest(2, () -> readers.readAdvice("m0", drawAsOf()));
    addRequest(2, () -> readers.readFacts("m0", drawAsOf()));
  }

  /** Starts with a split that restores records, which random requests rarely reach. */
  Simulation addRestoringSplit() {
    writers.splitCorrectedRecords(patients);
    client.getModel().members.keySet().forEach(id -> readers.readFacts(id, OptionalLong.empty()));
    return this;
  }

  /** Starts with gaps that stand beside a late pharmacy, which random requests rarely reach. */
  Simulation addLateRefills() {
    List<String> memberIds = IntStream.range(0, 12).mapToObj(index -> "r" + index).toList();
    writers.enrollPharmacyPatients(memberIds);
    writers.ingestRefills(memberIds, 6);
    checkRecomputedState();
    writers.advanceClock(24 * random.nextInt(6, 30));
    for (int count = 0; count < 4; count++) {
      writers.ingestRefills(memberIds, 1);
      checkRecomputedState();
    }
    writers.activateNextBundle();
    checkRecomputedState();
    return this;
  }

  /** Returns the stored rows, on which all nodes agree. */
  List<String> run() {
    for (int round = 0; round < ROUND_COUNT; round++) {
      runConcurrentRequests();
      checkRecomputedState();
    }
    client.verifyAnswers();
    consumer.checkEvents();
    client.getModel().members.values().stream()
        .flatMap(member -> member.versions.stream())
        .forEach(version ->
            coverage.recordSituation(version.ruleId() + " " + version.content().ruleVersion()));
    List<String> rows = cluster.getNodes().getFirst().dumpRows();
    cluster
        .getNodes()
        .forEach(node -> assertThat(node.dumpRows()).as("replica contents").isEqualTo(rows));
    return rows;
  }

  List<SimulatedLog.Entry> listEntries() {
    return cluster.getLog().listEntries();
  }

  private void addRequest(int weight, Runnable request) {
    weightedRequests.addAll(Collections.nCopies(weight, request));
  }

  private void runConcurrentRequests() {
    cluster.enableFaults();
    int concurrency = random.nextInt(1, 9);
    int remainingCount = REQUESTS_PER_ROUND;
    while (remainingCount > 0 || scheduler.getTaskCount() > 0) {
      if (remainingCount > 0 && scheduler.getTaskCount() < concurrency) {
        scheduler.startTask(weightedRequests.get(random.nextInt(weightedRequests.size())));
        remainingCount--;
      } else if (random.nextInt(3) == 0) {
        cluster.runBackgroundStep();
      } else {
        scheduler.resumeRandomTask();
      }
    }
    cluster.disableFaults();
  }

  /** One pass over any replica's own list of outdated members must leave none pending. */
  private void checkRecomputedState() {
    for (int partition = 0; partition < SimulatedNode.PARTITION_COUNT; partition++) {
      SimulatedReplica replica = cluster.pickNode().getReplica(partition);
      replica.advanceTo(cluster.getLastPosition().index());
      submitRecompute(partition, replica);
    }
    long recomputedAt = cluster.getLastPosition().systemTime();
    readers.readReviews(true);
    for (String memberId : client.getModel().members.keySet()) {
      assertThat(
              readers
                  .readAdvice(memberId, OptionalLong.of(recomputedAt))
                  .staleness()
                  .pendingRecompute())
          .as("pendingRecompute of %s after recomputation", memberId)
          .isFalse();
    }
    client.getModel().changes.keySet().stream()
        .sorted()
        .filter(_ -> random.nextInt(3) == 0)
        .forEach(readers::readTrace);
  }

  private void recomputeRandomPartition() {
    int partition = random.nextInt(SimulatedNode.PARTITION_COUNT);
    try {
      submitRecompute(partition, cluster.pickNode().getReplica(partition));
    } catch (LedgerException e) {
      // A lost proposal is not resent: a later scan must find its members again.
      assertThat(e).hasMessageStartingWith("injected");
    }
  }

  private void submitRecompute(int partition, SimulatedReplica replica) {
    Set<String> memberIds = replica.findOutdatedMembers();
    long index =
        Math.max(0, replica.getAppliedIndex() - (random.nextInt(4) == 0 ? random.nextInt(4) : 0));
    var proposal = new Proposal();
    for (String memberId : memberIds) {
      proposal
          .editSlice(partition)
          .addRecomputations(replica.prepareRecomputation(memberId, index));
    }
    cluster
        .connectGateway(time ->
            client.applyWrite(
                time,
                (model, _) ->
                    memberIds.forEach(
                        id -> model.members.get(id).evaluateMember(model.bundle, time))))
        .submitProposal(proposal);
  }

  /** Returns any past system time, or one slightly in the future. */
  private OptionalLong drawAsOf() {
    long now = cluster.getLastPosition().systemTime();
    return OptionalLong.of(
        random.nextBoolean()
            ? random.nextLong(setUpTime, now)
            : Math.max(setUpTime, now + random.nextInt(-5000, 2000)));
  }
}
