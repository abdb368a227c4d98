package com.cireda.ledger.engine.terminology;

import com.cireda.ledger.model.DrugTable;
import com.cireda.ledger.model.DrugTable.Composition;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/** Resolves RxNorm concepts and NDCs to their ingredients. Immutable. */
public final class Terminology {
  public static final Terminology EMPTY = new Terminology(DrugTable.getDefaultInstance());

  /** About four times the size of all RxNorm with its retired codes. */
  public static final int MAX_TABLE_BYTES = 8 << 20;

  private static final int MAX_RELEASE_LENGTH = 200;

  /** RxNorm has under 10,000 compositions, and each takes about 200 bytes of heap. */
  private static final int MAX_COMPOSITION_COUNT = 100_000;

  private static final int MAX_INGREDIENT_COUNT = 500;
  private static final int MAX_PACKAGE_COUNT = 2_000_000;

  private final String release;
  private final List<Composition> compositions;
  private final long[] keys;
  private final int[] compositionIndexes;
  private final List<Long> packageKeyDeltas;

  private Terminology(DrugTable table) {
    release = table.getRelease();
    compositions = table.getCompositionsList();
    packageKeyDeltas = table.getPackageKeyDeltasList();
    keys = new long[table.getKeyDeltasCount()];
    compositionIndexes = new int[keys.length];
    checkTable(table.getCompositionIndexesCount() == keys.length, "its columns differ in length");
    checkTable(
        release.length() <= MAX_RELEASE_LENGTH,
        "its release name exceeds " + MAX_RELEASE_LENGTH + " characters");
    for (int index = 0; index < keys.length; index++) {
      long previousKey = index == 0 ? 0 : keys[index - 1];
      keys[index] = previousKey + table.getKeyDeltas(index);
      compositionIndexes[index] = table.getCompositionIndexes(index);
      checkTable(keys[index] > previousKey, "its keys do not ascend");
      checkTable(
          Integer.compareUnsigned(compositionIndexes[index], compositions.size()) < 0,
          "a composition index is out of range");
    }
  }

  /** Decodes a table that the log has. It has no size limit, because no entry can be skipped. */
  public static Terminology decode(ByteString encoded) {
    return decodeUpTo(encoded, Integer.MAX_VALUE - 1);
  }

  /**
   * Decodes a table that is to be logged.
   *
   * @throws IllegalArgumentException if {@code encoded} is not a valid table or exceeds a limit
   */
  public static Terminology decodeWithinLimits(ByteString encoded) {
    Terminology table = decodeUpTo(encoded, MAX_TABLE_BYTES);
    checkTable(
        table.compositions.size() <= MAX_COMPOSITION_COUNT,
        "it exceeds " + MAX_COMPOSITION_COUNT + " compositions");
    checkTable(
        table.packageKeyDeltas.size() <= MAX_PACKAGE_COUNT,
        "it exceeds " + MAX_PACKAGE_COUNT + " packages");
    checkTable(
        table.compositions.stream()
            .allMatch(composition ->
                composition.getSystemicIngredientsCount() + composition.getTopicalIngredientsCount()
                    <= MAX_INGREDIENT_COUNT),
        "a composition exceeds " + MAX_INGREDIENT_COUNT + " ingredients");
    return table;
  }

  private static Terminology decodeUpTo(ByteString encoded, int maxBytes) {
    try (var input = new GZIPInputStream(encoded.newInput(), 1 << 16)) {
      byte[] table = input.readNBytes(maxBytes + 1);
      checkTable(table.length <= maxBytes, "it exceeds " + maxBytes + " bytes");
      return new Terminology(DrugTable.parseFrom(table));
    } catch (IOException e) {
      throw new IllegalArgumentException("invalid drug table: " + e.getMessage(), e);
    }
  }

  /** Returns the encoded table that a new cluster starts with. */
  public static ByteString readBundledTable() {
    try (InputStream table = Terminology.class.getResourceAsStream("drug-table.pb.gz")) {
      return ByteString.readFrom(Objects.requireNonNull(table));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ByteString encodeTable(String release, SortedMap<Long, Composition> compositionsByKey) {
    return encodeTable(release, compositionsByKey, List.of());
  }

  /** {@code packageKeys} ascend, and are those that the key of their product stands for. */
  static ByteString encodeTable(
      String release, SortedMap<Long, Composition> compositionsByKey, List<Long> packageKeys) {
    var table = DrugTable.newBuilder().setRelease(release);
    for (int index = 0; index < packageKeys.size(); index++) {
      table.addPackageKeyDeltas(
          packageKeys.get(index) - (index == 0 ? 0 : packageKeys.get(index - 1)));
    }
    var indexes = new HashMap<Composition, Integer>();
    long previousKey = 0;
    for (var entry : compositionsByKey.entrySet()) {
      int index = indexes.computeIfAbsent(entry.getValue(), _ -> table.getCompositionsCount());
      if (index == table.getCompositionsCount()) {
        table.addCompositions(entry.getValue());
      }
      table.addKeyDeltas(entry.getKey() - previousKey).addCompositionIndexes(index);
      previousKey = entry.getKey();
    }
    ByteString.Output encoded = ByteString.newOutput();
    try (var output = new GZIPOutputStream(encoded)) {
      table.build().writeTo(output);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return encoded.toByteString();
  }

  /**
   * Encodes this table with the codes that only {@code earlier} has. A release drops retired codes,
   * which charts still hold.
   */
  public ByteString encodeMergedWith(Terminology earlier) {
    var merged = new TreeMap<Long, Composition>();
    for (int index = 0; index < earlier.keys.length; index++) {
      merged.put(earlier.keys[index], earlier.getComposition(index));
    }
    for (int index = 0; index < keys.length; index++) {
      merged.put(keys[index], earlier.keepIngredients(keys[index], getComposition(index)));
    }
    streamImpliedPackages()
        .forEach(key -> {
          long productKey = DrugKeys.getProductKey(key);
          Composition product = findByKey(productKey);
          if (product != null) {
            merged.put(
                key, earlier.keepIngredients(key, earlier.keepIngredients(productKey, product)));
          }
        });
    // A table from before 0.3.0 lists no packages, but started from the bundled one.
    Terminology listing = earlier.packageKeyDeltas.isEmpty() ? decode(readBundledTable()) : earlier;
    Set<Long> ambiguousKeys = findAmbiguousProducts(earlier);
    listing
        .streamImpliedPackages()
        .filter(key -> ambiguousKeys.contains(DrugKeys.getProductKey(key)))
        .forEach(key ->
            merged.computeIfAbsent(key, _ -> earlier.findByKey(DrugKeys.getProductKey(key))));
    merged.keySet().removeAll(ambiguousKeys);
    // Only a package that differs from its product needs a key.
    merged
        .entrySet()
        .removeIf(
            entry -> entry.getValue().equals(merged.get(DrugKeys.getProductKey(entry.getKey()))));
    return encodeTable(
        release,
        merged,
        Streams.concat(
                LongStream.of(keys),
                LongStream.of(earlier.keys),
                streamImpliedPackages(),
                listing.streamImpliedPackages())
            .filter(
                key -> !merged.containsKey(key) && merged.containsKey(DrugKeys.getProductKey(key)))
            .sorted()
            .distinct()
            .boxed()
            .toList());
  }

  /**
   * Finds the products whose code has named different drugs. An unlisted package of one may be
   * either drug, so such a product has no key, and each of its known packages has its own.
   */
  private Set<Long> findAmbiguousProducts(Terminology earlier) {
    var productKeys = new HashSet<Long>();
    LongStream.of(earlier.keys)
        .map(DrugKeys::getProductKey)
        .filter(key -> key != DrugKeys.NONE && earlier.findByKey(key) == null)
        .forEach(productKeys::add);
    for (int index = 0; index < keys.length; index++) {
      long productKey =
          DrugKeys.getProductKey(keys[index]) == DrugKeys.NONE
              ? keys[index]
              : DrugKeys.getProductKey(keys[index]);
      Composition before = earlier.findByKey(productKey);
      if (!DrugKeys.isRxcui(productKey)
          && before != null
          && !before.equals(earlier.keepIngredients(productKey, getComposition(index)))) {
        productKeys.add(productKey);
      }
    }
    return productKeys;
  }

  /** Streams the keys of the packages that their product's key stands for. */
  private LongStream streamImpliedPackages() {
    long[] packageKeys = Longs.toArray(packageKeyDeltas);
    for (int index = 1; index < packageKeys.length; index++) {
      packageKeys[index] += packageKeys[index - 1];
    }
    return LongStream.of(packageKeys);
  }

  /** A partial release lacks relations, and must not take an ingredient out of a product. */
  private Composition keepIngredients(long key, Composition imported) {
    Composition before = findByKey(key);
    return before != null && isProperPart(imported, before) ? before : imported;
  }

  public String getRelease() {
    return release;
  }

  public int countConcepts() {
    return (int) LongStream.of(keys).filter(DrugKeys::isRxcui).count();
  }

  /** Counts NDC products, and the packages of products whose packages differ in content. */
  public int countNdcs() {
    return keys.length - countConcepts();
  }

  /** Returns null unless {@code code} is an RxCUI or an NDC whose ingredients are all known. */
  public @Nullable Composition findComposition(Code code) {
    return switch (code.system()) {
      case Code.RXNORM -> findByKey(DrugKeys.encodeRxcui(code.code()));
      case Code.NDC ->
          code.code().length() == 10 ? findUnpaddedNdc(code.code()) : findNdc(code.code());
      default -> null;
    };
  }

  public boolean isIngredient(int rxcui) {
    Composition composition = findByKey(rxcui);
    return composition != null && composition.getSystemicIngredientsList().equals(List.of(rxcui));
  }

  /**
   * Maps each ingredient that {@code release} has retired to one that a concept has there in its
   * place.
   */
  public Map<Integer, Integer> findReplacedIngredients(Terminology release) {
    var replacements = new HashMap<Integer, Integer>();
    for (int index = 0; index < keys.length && DrugKeys.isRxcui(keys[index]); index++) {
      Composition later = release.findByKey(keys[index]);
      if (later == null || later.equals(getComposition(index))) {
        continue;
      }
      Set<Integer> before = collectIngredients(getComposition(index));
      Set<Integer> after = collectIngredients(later);
      for (int added : Sets.difference(after, before)) {
        Sets.difference(before, after).stream()
            .filter(lost -> !release.isIngredient(lost))
            .forEach(lost -> replacements.putIfAbsent(lost, added));
      }
    }
    return replacements;
  }

  public boolean hasAllCodesOf(Terminology other) {
    return Arrays.stream(other.keys).allMatch(key -> findByKey(key) != null);
  }

  /** A package that the table lacks is another size of its product. */
  private @Nullable Composition findNdc(String ndc) {
    long key = DrugKeys.encodeNdc(ndc);
    Composition composition = findByKey(key);
    return composition != null ? composition : findByKey(DrugKeys.getProductKey(key));
  }

  /** Ten digits do not say which segment is short, so every known reading must agree. */
  private @Nullable Composition findUnpaddedNdc(String ndc) {
    List<Composition> readings =
        Stream.of(0, 5, DrugKeys.PRODUCT_LENGTH)
            .map(index -> findNdc(ndc.substring(0, index) + '0' + ndc.substring(index)))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    return readings.size() == 1 ? readings.getFirst() : null;
  }

  private @Nullable Composition findByKey(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? null : getComposition(index);
  }

  private Composition getComposition(int keyIndex) {
    return compositions.get(compositionIndexes[keyIndex]);
  }

  private static boolean isProperPart(Composition part, Composition whole) {
    Set<Integer> partIngredients = collectIngredients(part);
    Set<Integer> wholeIngredients = collectIngredients(whole);
    return wholeIngredients.size() > partIngredients.size()
        && wholeIngredients.containsAll(partIngredients);
  }

  private static Set<Integer> collectIngredients(Composition composition) {
    var ingredients = new HashSet<>(composition.getSystemicIngredientsList());
    ingredients.addAll(composition.getTopicalIngredientsList());
    return ingredients;
  }

  private static void checkTable(boolean condition, String cause) {
    if (!condition) {
      throw new IllegalArgumentException("invalid drug table: " + cause);
    }
  }
}
