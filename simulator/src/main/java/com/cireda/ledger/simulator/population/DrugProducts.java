package com.cireda.ledger.simulator.population;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.zip.GZIPInputStream;

/** The RxNorm products of the varied population, in groups that the rules treat alike. */
public final class DrugProducts {
  private static final String ROUTINE_GROUP = "routine";
  private static final List<Product> ALL = readProducts();
  private static final Map<String, List<Product>> BY_GROUP =
      ALL.stream().collect(Collectors.groupingBy(Product::group));
  private static final Map<String, String> GROUPS_BY_CODE =
      ALL.stream().collect(Collectors.toMap(Product::code, Product::group));

  record Product(String group, String code, String name) {}

  private DrugProducts() {}

  /**
   * Returns the standard population's RxCUI with the ingredients of {@code code}, or else {@code
   * code}.
   */
  public static String findStandardCode(String code) {
    String group = GROUPS_BY_CODE.getOrDefault(code, ROUTINE_GROUP);
    return group.equals(ROUTINE_GROUP) ? code : group;
  }

  /** Lists the products that can replace {@code standardCode} without changing a conclusion. */
  static List<Product> listSubstitutes(String standardCode) {
    return Objects.requireNonNull(BY_GROUP.getOrDefault(standardCode, BY_GROUP.get(ROUTINE_GROUP)));
  }

  private static List<Product> readProducts() {
    try (var input =
        new GZIPInputStream(DrugProducts.class.getResourceAsStream("/drug-products.tsv.gz"))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> !line.startsWith("#"))
          .map(line -> line.split("\t", 3))
          .map(fields -> new Product(fields[0], fields[1], fields[2]))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
