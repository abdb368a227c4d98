package com.cireda.ledger.simulator.matching;

import static com.cireda.ledger.simulator.matching.MatchPopulation.formatMemberId;
import static com.cireda.ledger.simulator.matching.MatchPopulation.formatPatientId;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.cireda.ledger.client.AdminClient;
import com.cireda.ledger.client.FeedClient;
import com.cireda.ledger.client.MatchClient;
import com.cireda.ledger.client.PatientClient;
import com.cireda.ledger.client.api.Identifier;
import com.cireda.ledger.client.api.Member;
import com.cireda.ledger.client.api.Observation;
import com.cireda.ledger.client.api.ObservationBatch;
import com.cireda.ledger.client.api.Source;
import com.cireda.ledger.client.transport.Request;
import com.cireda.ledger.client.transport.Transport;
import com.cireda.ledger.simulator.measure.TaskGroup;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Sends a {@link MatchPopulation} to a cluster, and reads what the ledger made of it. */
public final class MatchRun {
  private static final String SOURCE_ID = "matching-lab";
  private static final int CONCURRENCY = 4;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  private final MatchPopulation population;
  private final int batchSize;
  private final Transport transport;
  private final String adminToken;
  private final AdminClient admin;

  /** {@code batchSize} is the number of people in one request. */
  public MatchRun(
      MatchPopulation population, int batchSize, Transport transport, String adminToken) {
    this.batchSize = batchSize;
    this.population = population;
    this.transport = transport;
    this.adminToken = adminToken;
    admin = new AdminClient(transport, adminToken);
  }

  public void enrollRoster() throws IOException, InterruptedException {
    runBatches(
        population.streamMembers(),
        batch -> admin.enrollMembers(batch.stream().map(population::getMember).toList()));
  }

  /** Sends each patient's demographics, and then one result, as an import does. */
  public void sendFeed() throws IOException, InterruptedException {
    String token = admin.putSource(SOURCE_ID, new Source("lab", null, "linked", null));
    var patients = new PatientClient(transport, SOURCE_ID, token);
    var feed = new FeedClient(transport, SOURCE_ID, token);
    runBatches(
        population.streamPatients(),
        batch -> {
          var _ =
              patients.registerPatients(
                  batch.stream().map(population::getPatient).toList(), false, false);
          feed.sendBatch(
              ObservationBatch.of(batch.stream().map(MatchRun::createResult).toList(), null));
        });
  }

  private static Observation createResult(int index) {
    return Observation.builder(formatPatientId(index), "result-" + index, 1)
        .type("lab")
        .code("http://loinc.org", "33914-3")
        .value(60 + index % 30, "mL/min/{1.73_m2}")
        .validFrom("2026-01-05")
        .build();
  }

  public void awaitMatcher() throws InterruptedException {
    do {
      Thread.sleep(POLL_INTERVAL);
      // This read waits for recent tasks, and the metric shows a backlog.
      var _ = new MatchClient(transport, adminToken).listCounts();
    } while (!new String(transport.execute(Request.get("/metrics", adminToken)).decodeBody(), UTF_8)
        .contains("\ncireda_matcher_lag_seconds 0.0\n"));
  }

  /** Returns the sorted waits for the first page of {@code count} searches for a member. */
  public List<Duration> timeSearches(int count, boolean usesName, boolean usesBirthDate) {
    int stride = Math.max(1, population.memberCount() / count);
    return population
        .streamMembers()
        .filter(index -> index % stride == 0)
        .limit(count)
        .mapToObj(index -> {
          Member member = population.getMember(index);
          String path =
              Request.formatPath(
                  "/v1/members?name=%s&birthDate=%s",
                  usesName ? member.name() : "", usesBirthDate ? member.birthDate() : "");
          long startNanos = System.nanoTime();
          JsonNode page = admin.get(path);
          var wait = Duration.ofNanos(System.nanoTime() - startNanos);
          if (!page.has("next") && !page.findValuesAsText("memberId").contains(member.memberId())) {
            throw new IllegalStateException(path + " does not find " + member.memberId());
          }
          return wait;
        })
        .sorted()
        .toList();
  }

  public MatchReport readReport() throws IOException, InterruptedException {
    Map<String, String> memberIds = new ConcurrentHashMap<>();
    runBatches(
        population.streamPatients(),
        batch ->
            admin
                .lookUpLinks(
                    batch.stream()
                        .map(index -> new Identifier(SOURCE_ID, formatPatientId(index)))
                        .toList())
                .forEach((patient, memberId) -> memberIds.put(patient.patientId(), memberId)));
    var candidates = new Candidates();
    var falseLinks = new ArrayList<String>();
    var intact = new BitSet();
    var shared = new BitSet();
    var others = new BitSet();
    var linked = new BitSet();
    int[] patients = population.streamPatients().toArray();
    for (int index : patients) {
      String memberId = memberIds.get(formatPatientId(index));
      if (formatMemberId(index).equals(memberId)) {
        linked.set(index);
      } else if (memberId != null) {
        falseLinks.add(
            population.getPatient(index) + " is linked to " + admin.get("/v1/members/" + memberId));
      }
      if (population.isMember(index)) {
        boolean isIntact = population.isIntact(index);
        shared.set(index, isIntact && population.isNumberShared(index));
        (isIntact && !shared.get(index) ? intact : others).set(index);
      }
    }
    return new MatchReport(
        patients.length,
        memberIds.size(),
        falseLinks,
        intact.cardinality(),
        countCommon(intact, linked),
        shared.cardinality(),
        countCommon(shared, linked),
        others.cardinality(),
        countCommon(others, candidates.offered, linked),
        countCommon(others, candidates.flagged, linked),
        candidates.falseFlagCount,
        candidates.falsePossibleCount);
  }

  private static int countCommon(BitSet all, BitSet... alternatives) {
    return (int)
        all.stream()
            .filter(index -> Arrays.stream(alternatives).anyMatch(set -> set.get(index)))
            .count();
  }

  /** The feed's candidates, with the indexes of the patients who have their true member. */
  private final class Candidates {
    final BitSet offered = new BitSet();
    final BitSet flagged = new BitSet();
    int falseFlagCount;
    int falsePossibleCount;

    Candidates() {
      for (String path = "/v1/identity/candidates?limit=1000&sourceId=" + SOURCE_ID;
          path != null; ) {
        JsonNode page = admin.get(path);
        page.required("candidates").forEach(this::addCandidate);
        path = page.path("next").textValue();
      }
    }

    private void addCandidate(JsonNode candidate) {
      int index = MatchPopulation.parseIndex(candidate.requiredAt("/patient/patientId").asText());
      boolean isProbable = candidate.required("grade").asText().equals("probable");
      if (candidate.requiredAt("/member/memberId").asText().equals(formatMemberId(index))) {
        offered.set(index);
        flagged.set(index, isProbable);
      } else if (isProbable) {
        falseFlagCount++;
      } else {
        falsePossibleCount++;
      }
    }
  }

  private void runBatches(IntStream indexes, TaskGroup.ItemTask<List<Integer>> task)
      throws IOException, InterruptedException {
    TaskGroup.runForEach(
        indexes.boxed().gather(Gatherers.windowFixed(batchSize)).toList(), CONCURRENCY, task);
  }
}
