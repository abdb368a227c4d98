package com.cireda.ledger.service.simulation;

import static com.cireda.ledger.service.transaction.Principal.ROOT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.engine.Position;
import com.cireda.ledger.engine.catalog.CacheSizes;
import com.cireda.ledger.engine.catalog.Catalog;
import com.cireda.ledger.engine.catalog.CodeTables;
import com.cireda.ledger.engine.rules.RuleBundles;
import com.cireda.ledger.engine.terminology.Vocabulary;
import com.cireda.ledger.model.CatalogChange;
import com.cireda.ledger.model.CodeMap;
import com.cireda.ledger.model.CodeTableSet;
import com.cireda.ledger.model.DrugTable;
import com.cireda.ledger.model.DrugTable.Composition;
import com.cireda.ledger.model.Source;
import com.cireda.ledger.model.StagedRules;
import com.cireda.ledger.service.api.Ledger;
import com.cireda.ledger.service.rules.TerminologyService;
import com.cireda.ledger.service.transaction.LedgerException;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

class CodeTableLimitTest {
  private final InMemoryStore store = new InMemoryStore();
  private final Catalog catalog =
      new Catalog(store, new Position(0, 0), 1, RuleBundles::compile, new CacheSizes(1L << 30));

  @Test
  void importIsRefusedIfTheMergedTableExceedsTheLimit() throws IOException {
    TerminologyService service = LabLedger.create().ledger().getTerminology(null);
    ByteString table = encodeDrugTable(2_300_000);
    assertThatThrownBy(() -> service.importTable(ROOT, table, false))
        .isInstanceOf(LedgerException.class)
        .hasMessageContaining("adding the table to the active one");
    assertThat(service.getTerminology(ROOT, OptionalLong.empty()).value().countConcepts())
        .isLessThan(1_000_000);
  }

  @Test
  void loggedTablePastTheLimitIsApplied() throws IOException {
    ByteString table = encodeDrugTable(5_000_000);
    activateTables(
        StagedRules.newBuilder().setDrugTable(table),
        CodeTableSet.newBuilder().setDrugTableDigest(CodeTables.computeDigest(table)));
    assertThat(getVocabulary(Long.MAX_VALUE).terminology().countConcepts()).isEqualTo(5_000_000);
  }

  @Test
  void replacedCodeMapsAreReadFromTheStoreAgain() {
    for (int codeCount = 1; codeCount <= 4; codeCount++) {
      ByteString map = createCodeMap(codeCount).toByteString();
      var table =
          CodeTableSet.SourceTable.newBuilder()
              .setSourceId("lab")
              .setDigest(CodeTables.computeDigest(map));
      activateTables(
          StagedRules.newBuilder().setCodeMap(map), CodeTableSet.newBuilder().addCodeMaps(table));
    }
    for (int codeCount = 1; codeCount <= 4; codeCount++) {
      long readCount = store.getReadCount();
      assertThat(getVocabulary(2L * codeCount).localCodesBySource().get("lab").getCodeMap())
          .isEqualTo(createCodeMap(codeCount));
      assertThat(store.getReadCount() > readCount)
          .as("map %d is read", codeCount)
          .isEqualTo(codeCount <= 2);
    }
  }

  @Test
  void codeMapsOfAllSourcesShareOneLimit() {
    Ledger ledger = LabLedger.create().ledger();
    for (int number = 0; number < 5; number++) {
      ledger
          .getAccess()
          .putSource(
              ROOT,
              Source.newBuilder().setSourceId("lab" + number).setKind(Source.Kind.LAB).build());
      ledger.getTerminology(null).putCodeMap(ROOT, "lab" + number, createCodeMap(50_000));
    }
    assertThatThrownBy(() -> ledger.getTerminology(null).putCodeMap(ROOT, "lab", createCodeMap(1)))
        .hasMessageContaining("would have 250001 codes");
    ledger.getTerminology(null).putCodeMap(ROOT, "lab0", createCodeMap(1));
    ledger.getTerminology(null).putCodeMap(ROOT, "lab", createCodeMap(1));
  }

  private Vocabulary getVocabulary(long asOf) {
    return catalog.getEnvironments().get(asOf).rules().getVocabulary();
  }

  /** Applies two entries, whose system times are their indexes. */
  private void activateTables(StagedRules.Builder staged, CodeTableSet.Builder tables) {
    for (var change :
        List.of(
            CatalogChange.newBuilder().setStagedRules(staged),
            CatalogChange.newBuilder().setCodeTables(tables))) {
      long index = catalog.getPosition().index() + 1;
      catalog.applyChange(index, change.build(), store);
      store.commit();
      catalog.advancePosition(new Position(index, index));
    }
  }

  private static CodeMap createCodeMap(int codeCount) {
    var map = CodeMap.newBuilder();
    IntStream.range(0, codeCount)
        .forEach(code -> map.addMappingsBuilder().setSystem("urn:local").setCode("c" + code));
    return map.build();
  }

  private static ByteString encodeDrugTable(int conceptCount) throws IOException {
    var table =
        DrugTable.newBuilder()
            .addCompositions(Composition.newBuilder().addSystemicIngredients(6809));
    IntStream.range(0, conceptCount)
        .forEach(
            index -> table.addKeyDeltas(index == 0 ? 100_000_000 : 1).addCompositionIndexes(0));
    ByteString.Output encoded = ByteString.newOutput();
    try (var output = new GZIPOutputStream(encoded)) {
      table.build().writeTo(output);
    }
    return encoded.toByteString();
  }
}
