package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.transaction.Cluster;
import com.cireda.ledger.service.transaction.LedgerException;
import com.cireda.ledger.service.transaction.LedgerException.Code;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ObjLongConsumer;
import java.util.function.ToLongFunction;

/**
 * Sends requests with retries. A write enters the model when the log admits its entry, and an
 * answer is checked against a replay of the model up to the answer's system time.
 */
final class Client {
  private record Step(long time, Consumer<ReferenceModel> action) {}

  private final SimulatedCluster cluster;
  private final Coverage coverage;
  private final Map<List<Object>, String> packageIds = new HashMap<>();
  private final ReferenceModel model = new ReferenceModel(packageIds);
  private final List<Step> writes = new ArrayList<>();
  private final List<Step> checks = new ArrayList<>();
  private final List<Runnable> repeatedReads = new ArrayList<>();
  private final List<Runnable> refusalObservers = new ArrayList<>();

  Client(SimulatedCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.coverage = coverage;
  }

  ReferenceModel getModel() {
    return model;
  }

  void recordPackageId(String memberId, long time, String packageId) {
    packageIds.put(List.of(memberId, time), packageId);
  }

  <T> T executeWrite(Function<Ledger, T> call, ObjLongConsumer<ReferenceModel> effect) {
    return executeWrite(call, _ -> Set.of(), effect).orElseThrow();
  }

  /** Returns the reply, or empty after a refusal that was valid at some time during the call. */
  <T> Optional<T> executeWrite(
      Function<Ledger, T> call,
      Function<ReferenceModel, Set<Code>> validation,
      ObjLongConsumer<ReferenceModel> effect) {
    while (true) {
      Set<Code> validRefusals = EnumSet.of(Code.UNAVAILABLE);
      Runnable observer = () -> validRefusals.addAll(validation.apply(model));
      observer.run();
      refusalObservers.add(observer);
      var commitTimes = new ArrayList<Long>();
      try {

        var ledger =
            new Ledger(
                cluster.connectGateway(time -> {
                  assertThat(validation.apply(model))
                      .as("refusals of an admitted request")
                      .isEmpty();

                  applyWrite(time, effect);
                  commitTimes.add(time);
                }));
        T reply = call.apply(ledger);
        assertThat(commitTimes).as("entries of an acknowledged write").hasSize(1);
        return Optional.of(reply);
      } catch (LedgerException e) {
        coverage.recordSituation("write " + e.getCode());
        if (e.getCode() != Code.OUTCOME_UNKNOWN) {
          assertThat(commitTimes).as("entries of a write refused with %s", e.getCode()).isEmpty();
          assertThat(validRefusals).as(e.getMessage()).contains(e.getCode());
          if (e.getCode() != Code.UNAVAILABLE) {
            return Optional.empty();
          }
        }
      } finally {
        refusalObservers.remove(observer);
      }
    }
  }

  void applyWrite(long time, ObjLongConsumer<ReferenceModel> effect) {
    effect.accept(model, time);
    writes.add(new Step(time, replayed -> effect.accept(replayed, time)));
    refusalObservers.forEach(Runnable::run);
  }

  /** Reads, and registers the comparison with the model and a later repeat of the same read. */
  <T> T executeRead(
      OptionalLong asOf,
      BiFunction<Ledger, OptionalLong, T> call,
      ToLongFunction<T> getAsOf,
      BiConsumer<ReferenceModel, T> check) {
    long startTime = cluster.getLastPosition().systemTime();
    T answer = retryRead(ledger -> call.apply(ledger, asOf));
    long answerTime = getAsOf.applyAsLong(answer);
    assertThat(answerTime).isBetween(asOf.orElse(startTime), asOf.orElse(Long.MAX_VALUE));
    addCheck(answerTime, replayed -> check.accept(replayed, answer));
    repeatedReads.add(() -> {
      T repeated = retryRead(ledger -> call.apply(ledger, OptionalLong.of(answerTime)));
      assertThat(repeated).as("repeated answer as of %d", answerTime).isEqualTo(answer);
    });
    return answer;
  }

  <T> T retryRead(Function<Ledger, T> call) {
    return retryGatewayRead(gateway -> call.apply(new Ledger(gateway)));
  }

  <T> T retryGatewayRead(Function<Cluster, T> call) {
    while (true) {
      try {
        return call.apply(cluster.connectGateway(_ -> {}));
      } catch (LedgerException e) {
        assertThat(e.getCode()).as(e.getMessage()).isEqualTo(Code.UNAVAILABLE);
      }
    }
  }

  void addCheck(long time, Consumer<ReferenceModel> check) {
    checks.add(new Step(time, check));
  }

  void verifyAnswers() {
    var steps = new ArrayList<>(writes);
    steps.addAll(checks);
    // The sort is stable, so a check follows the write of its own system time.
    steps.sort(Comparator.comparingLong(Step::time));
    var replayed = new ReferenceModel(packageIds);
    steps.forEach(step -> step.action.accept(replayed));
    repeatedReads.forEach(Runnable::run);
  }
}
