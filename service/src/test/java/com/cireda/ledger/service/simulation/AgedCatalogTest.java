package com.cireda.ledger.service.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.Schedule;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.storage.KeyValueReader;
import com.cireda.ledger.engine.storage.Row;
import com.cireda.ledger.engine.storage.ScanLimit;
import com.cireda.ledger.engine.storage.Table;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.Visit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The catalog's reads after a start do not depend on its history. */
class AgedCatalogTest {
  private static final long DAY = TimeUnit.DAYS.toMicros(1);
  private static final long NOW = 20_000 * DAY;

  private final InMemoryStore store = new InMemoryStore();
  private long readRowCount;

  @Test
  void findingVisitedMembersSkipsPastVisits() {
    Catalog first = openCatalog(NOW - 1);
    applyVisits(
        first,
        NOW,
        IntStream.rangeClosed(-3650, 3).mapToObj(AgedCatalogTest::createVisit).toList());
    Schedule restarted = openCatalog(NOW).getSchedule();
    readRowCount = 0;

    assertThat(IntStream.rangeClosed(-5, 5).filter(day -> restarted.mayHaveVisit("m" + day, NOW)))
        .containsExactly(0, 1, 2, 3);
    assertThat(readRowCount).isLessThan(20);
    assertThat(restarted.findNextVisitStart("m-5", NOW - 6 * DAY)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void noLookupBuildsTheWholeFilterOrMissesAVisitThatArrivesMeanwhile() {
    applyVisits(
        openCatalog(NOW - 1),
        NOW,
        IntStream.range(0, 1000)
            .mapToObj(index -> createVisit(index).toBuilder().setClinicianId("c" + index).build())
            .toList());
    Catalog restarted = openCatalog(NOW);
    Schedule schedule = restarted.getSchedule();

    for (int index = 0; index < 1000; index++) {
      if (index == 50) {
        applyVisits(
            restarted, NOW + 1, List.of(createVisit(2000).toBuilder().setClinicianId("a").build()));
      }
      readRowCount = 0;
      assertThat(schedule.mayHaveVisit("m" + (999 - index), NOW + 1)).isTrue();
      assertThat(readRowCount).isLessThan(50);
    }
    assertThat(schedule.mayHaveVisit("m2000", NOW + 1)).isTrue();
    assertThat(schedule.mayHaveVisit("m2001", NOW + 1)).isFalse();
  }

  @Test
  void theFilterDropsPastVisitsButEarlierReadsFindThem() {
    Catalog catalog = openCatalog(NOW - 1);
    Schedule schedule = catalog.getSchedule();
    for (int day = 0; day < 10; day += 2) {
      applyVisits(catalog, NOW + day * DAY, List.of(createVisit(day + 1)));
      assertThat(schedule.mayHaveVisit("m" + (day + 1), NOW + day * DAY)).isTrue();
    }

    assertThat(schedule.mayHaveVisit("m1", NOW + 8 * DAY)).isFalse();
    assertThat(schedule.findNextVisitStart("m1", NOW)).isEqualTo(NOW + DAY);
  }

  @Test
  void aReadOfATimeBeforeARestartDoesNotBecomeTheCurrentCaseload() {
    Catalog first = openCatalog(NOW - 3);
    applyVisits(first, NOW - 2, List.of(createVisit(0)));
    applyVisits(
        first,
        NOW - 1,
        List.of(createVisit(0).toBuilder().setCancelled(true).build(), createVisit(2)));
    Schedule restarted = openCatalog(NOW - 1).getSchedule();

    assertThat(restarted.listCaseload("c0", NOW - 2)).containsOnlyKeys("m0");
    assertThat(restarted.listCaseload("c0", NOW)).containsOnlyKeys("m2");
    assertThat(restarted.mayHaveChangedSince("c0", NOW - 2)).isTrue();
  }

  @Test
  void aCachedCaseloadReadsNoRow() {
    applyVisits(openCatalog(NOW - 1), NOW, List.of(createVisit(0), createVisit(2)));
    Catalog catalog = openCatalog(NOW);
    Schedule schedule = catalog.getSchedule();
    assertThat(schedule.listVisitedIds("c0", NOW)).containsExactly("m0", "m2");
    assertThat(schedule.isCaseloadCached("c0", NOW)).isFalse();

    schedule.cacheCaseload("c0", NOW);
    readRowCount = 0;

    assertThat(schedule.isCaseloadCached("c0", NOW)).isTrue();
    assertThat(schedule.listCaseload("c0", NOW).keySet())
        .map(id -> catalog.getDirectory().getMember(id, NOW))
        .hasSize(2)
        .doesNotContainNull();
    assertThat(readRowCount).isZero();
  }

  private static Visit createVisit(int day) {
    return Visit.newBuilder()
        .setVisitId("v" + day)
        .setClinicianId("c" + (day & 1))
        .setMemberId("m" + day)
        .setStart(NOW + day * DAY)
        .build();
  }

  private void applyVisits(Catalog catalog, long systemTime, List<Visit> visits) {
    var change = CatalogChange.newBuilder().addAllVisits(visits);
    visits.forEach(visit -> change.addMembersBuilder().setMemberId(visit.getMemberId()));
    catalog.applyChange(systemTime, change.build(), store);
    var position = new Position(catalog.getPosition().index() + 1, systemTime);
    store.commit();
    catalog.advancePosition(position);
  }

  private Catalog openCatalog(long systemTime) {
    var reader =
        new KeyValueReader() {
          @Override
          public byte[] get(Table table, byte[] key) {
            readRowCount++;
            return store.get(table, key);
          }

          @Override
          public List<Row> scan(
              Table table, byte[] from, byte[] to, ScanLimit limit, boolean reverse) {
            List<Row> rows = store.scan(table, from, to, limit, reverse);
            readRowCount += rows.size();
            return rows;
          }
        };
    return new Catalog(
        reader, new Position(1, systemTime), 1, RuleBundles::compile, new CacheSizes(1L << 30));
  }
}
