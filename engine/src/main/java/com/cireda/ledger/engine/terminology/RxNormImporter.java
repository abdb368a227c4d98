package com.cireda.ledger.engine.terminology;

import com.cireda.ledger.model.DrugTable.Composition;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.SortedMap;
import java.util.function.Consumer;

/** Derives a drug table from an RxNorm release in NLM's Rich Release Format. */
public final class RxNormImporter {
  /** The files of one release. */
  public interface ReleaseFiles {
    BufferedReader openFile(String name) throws IOException;
  }

  /** {@code sourceIndex} is the index of the SAB column. */
  private record Layout(String fileName, int columnCount, int sourceIndex) {}

  private static final Layout CONCEPTS = new Layout("RXNCONSO.RRF", 18, 11);
  private static final Layout RELATIONS = new Layout("RXNREL.RRF", 16, 10);
  private static final Layout ATTRIBUTES = new Layout("RXNSAT.RRF", 13, 9);

  private RxNormImporter() {}

  /**
   * Returns the encoded table.
   *
   * @throws IllegalArgumentException naming the file and line of a malformed row
   */
  public static ByteString importRelease(String release, ReleaseFiles files) throws IOException {
    var graph = new ConceptGraph();
    readRows(files, CONCEPTS, row -> graph.addTerm(parseRxcui(row[0]), row[12], row[14]));
    readRows(
        files,
        RELATIONS,
        row -> {
          // A row reads "RXCUI2 RELA RXCUI1". Rows between atoms repeat those between concepts.
          if (!row[0].isEmpty() && !row[4].isEmpty()) {
            graph.addRelation(parseRxcui(row[4]), row[7], parseRxcui(row[0]));
          }
        });
    SortedMap<Long, Composition> table = graph.resolveConcepts();
    var packages = new HashMap<Long, Composition>();
    readRows(
        files,
        ATTRIBUTES,
        row -> {
          long key = row[8].equals("NDC") ? DrugKeys.encodeNdc(row[10]) : DrugKeys.NONE;
          Composition composition = table.get((long) parseRxcui(row[0]));
          if (DrugKeys.getProductKey(key) != DrugKeys.NONE && composition != null) {
            packages.merge(key, composition, ConceptGraph::combineCompositions);
          }
        });
    addPackages(packages, table);
    return Terminology.encodeTable(
        release,
        table,
        packages.keySet().stream().filter(key -> !table.containsKey(key)).sorted().toList());
  }

  /** Adds one key for a product whose packages agree, and otherwise one for each package. */
  private static void addPackages(Map<Long, Composition> packages, Map<Long, Composition> table) {
    var products = new HashMap<Long, Composition>();
    var mixedProductKeys = new HashSet<Long>();
    packages.forEach((key, composition) -> {
      long productKey = DrugKeys.getProductKey(key);
      if (!products.computeIfAbsent(productKey, _ -> composition).equals(composition)) {
        mixedProductKeys.add(productKey);
      }
    });
    packages.forEach((key, composition) -> {
      long productKey = DrugKeys.getProductKey(key);
      table.put(mixedProductKeys.contains(productKey) ? key : productKey, composition);
    });
  }

  /** Reads RxNorm's own rows. Those of other vocabularies may need a licence. */
  private static void readRows(ReleaseFiles files, Layout layout, Consumer<String[]> consumer)
      throws IOException {
    long lineNumber = 0;
    boolean hasRow = false;
    try (BufferedReader reader = files.openFile(layout.fileName())) {
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        lineNumber++;
        String[] row = (lineNumber == 1 ? line.replace("\uFEFF", "") : line).split("\\|", -1);
        if (row.length > layout.columnCount()) {
          if (row[layout.sourceIndex()].equals("RXNORM")) {
            consumer.accept(row);
            hasRow = true;
          }
        } else if (!line.isBlank()) {
          throw new IllegalArgumentException(
              "expected " + layout.columnCount() + " columns, found " + (row.length - 1));
        }
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          layout.fileName() + " line " + lineNumber + ": " + e.getMessage(), e);
    }
    if (!hasRow) {
      throw new IllegalArgumentException(layout.fileName() + " has no row with SAB=RXNORM");
    }
  }

  private static int parseRxcui(String text) {
    long rxcui = DrugKeys.encodeRxcui(text);
    if (rxcui <= 0) {
      throw new IllegalArgumentException("'" + text + "' is not an RxCUI");
    }
    return (int) rxcui;
  }
}
