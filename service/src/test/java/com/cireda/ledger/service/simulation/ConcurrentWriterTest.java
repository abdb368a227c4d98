package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.model.Fact;
import com.cireda.ledger.model.Identifier;
import com.cireda.ledger.model.IdentityChange;
import com.cireda.ledger.model.Member;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.ingestion.IngestionService;
import com.cireda.ledger.service.paging.PageRequest;
import com.cireda.ledger.service.query.ReadService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.Principal;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another gateway commits between the planning and the submission of an entry. */
class ConcurrentWriterTest {
  private final Random random = new Random(0);
  private final SimulatedCluster cluster =
      new SimulatedCluster(
          random, new Scheduler(random), new Coverage(), TimeUnit.DAYS.toMicros(20_000));
  private final Ledger other = new Ledger(cluster.connectGateway(_ -> {}));
  private Principal lab;
  private int submissionCount;

  @BeforeEach
  void setUp() {
    other.getRules().bootstrapRules(RuleBundles.readBundledSource());
    Source source = Source.newBuilder().setSourceId("lab").setKind(Source.Kind.LAB).build();
    lab = other.getAccess().putSource(ROOT, source).principal();
    enrollMember(other, "a");
    enrollMember(other, "b");
  }

  @Test
  void writersOfOtherMembersAndRecordsVoidNothing() {
    Ledger ledger =
        connectGateway(number -> {
          enrollMember(other, "other" + number);
          ingestRecords(other, "other" + number, "a", "unlinked");
        });
    enrollMember(ledger, "c");
    ingestRecords(ledger, "own", "a", "unlinked");
    var merge = IdentityChange.newBuilder().setChangeId("merge").setFromMemberId("a");
    ledger.getIdentity().commitChange(ROOT, merge.setIntoMemberId("b").build());

    assertThat(submissionCount).isEqualTo(3);
    assertThat(countFacts("b")).isEqualTo(4);
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "1, 2", "100, 3"})
  void anEnrolmentTakesEveryFactOfAFeedThatItCannotStop(int batchCount, int expectedSubmissions) {
    ingestRecords(other, "earlier", "c");
    enrollMember(
        connectGateway(number -> {
          if (number < batchCount) {
            ingestRecords(other, "concurrent" + number, "c");
          }
        }),
        "c");

    assertThat(submissionCount).isEqualTo(expectedSubmissions);
    assertThat(countFacts("c")).isEqualTo(1 + Math.min(batchCount, submissionCount));
  }

  @Test
  void aBatchReachesMembersThatAreEnrolledDuringEachAttempt() {
    Ledger ledger = connectGateway(number -> enrollMember(other, "new" + number));
    ingestRecords(ledger, "record", "new0", "new1", "new2");

    assertThat(cluster.getCoverage().getCounts()).containsKey("facts routed by the catalog");
    assertThat(List.of("new0", "new1", "new2")).map(this::countFacts).containsOnly(1);
  }

  @Test
  void anEnrolmentTakesTheFactsThatTheCatalogRoutedMeanwhile() {
    Ledger contended =
        new Ledger(
            cluster.connectGateway(_ -> {}, () -> enrollMember(other, "new" + submissionCount++)));
    enrollMember(
        connectGateway(number -> {
          if (number == 0) {
            ingestRecords(contended, "record", "new1", "new2", "c");
          }
        }),
        "c");

    assertThat(cluster.getCoverage().getCounts()).containsKey("facts routed by the catalog");
    assertThat(countFacts("c")).isEqualTo(1);
  }

  @Test
  void anAttemptThatIsOvertakenByItsResendUndoesNoLaterWrite() {
    Principal[] resent = new Principal[1];
    Ledger delayed =
        connectGateway(_ -> {
          resent[0] =
              other.getRequestServices("request").access().putDevice(ROOT, "d", "c").principal();
          other.getAccess().revokeCredential(ROOT, resent[0].kind(), "d");
        });

    Principal late =
        delayed.getRequestServices("request").access().putDevice(ROOT, "d", "c").principal();

    assertThat(late).isEqualTo(resent[0]);
    assertThatThrownBy(() -> delayed.getAccess().authenticatePrincipal(late))
        .isInstanceOf(LedgerException.class);
  }

  /** The two attempts claim no common item, so only the request's own claim orders them. */
  @Test
  void concurrentAttemptsOfARequestHaveOneSystemTime() {
    long[] resentAt = new long[1];
    Ledger delayed =
        connectGateway(_ ->
            resentAt[0] = other.getRequestServices("request").setup().putVisits(ROOT, List.of()));

    assertThat(delayed.getRequestServices("request").setup().putVisits(ROOT, List.of()))
        .isEqualTo(resentAt[0]);
  }

  /** Connects to an up-to-date node. {@code beforeSubmit} gets each submission's number. */
  private Ledger connectGateway(IntConsumer beforeSubmit) {
    var gateway = cluster.connectGateway(_ -> {}, () -> beforeSubmit.accept(submissionCount++));
    gateway.awaitCatalog(cluster.getLastPosition().index());
    return new Ledger(gateway);
  }

  private static void enrollMember(Ledger ledger, String id) {
    var identifier = Identifier.newBuilder().setSourceId("lab").setPatientId(id);
    Member member = Member.newBuilder().setMemberId(id).addIdentifiers(identifier).build();
    ledger.getSetup().enrollMembers(ROOT, List.of(member));
  }

  private void ingestRecords(Ledger ledger, String recordPrefix, String... patientIds) {
    List<Fact> facts =
        Arrays.stream(patientIds)
            .map(id ->
                Fact.newBuilder()
                    .setSourceId("lab")
                    .setPatientId(id)
                    .setRecordId(recordPrefix + id)
                    .setRevision(1)
                    .setType(Fact.Type.LAB)
                    .build())
            .toList();
    var batch =
        new IngestionService.Batch("lab", facts, OptionalLong.empty(), List.of(), List.of());
    ledger.getIngestion().ingestBatch(lab, "lab", _ -> batch);
  }

  private int countFacts(String memberId) {
    var filter = new ReadService.FactFilter(true, OptionalLong.empty());
    var page = new PageRequest(OptionalLong.empty(), "", 100);
    return other.getReads().listFacts(ROOT, memberId, filter, page).items().size();
  }
}
