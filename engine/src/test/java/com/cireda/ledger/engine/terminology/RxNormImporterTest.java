package com.cireda.ledger.engine.terminology;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.cireda.ledger.model.DrugTable.Composition;
import com.google.protobuf.ByteString;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.StringReader;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RxNormImporterTest {
  private static final String CONCEPTS =
      "1 IN one,2 IN two,3 IN three,8 DF Oral Tablet,9 DF Topical Gel,";

  /** 10 is a combination, 11 its brand, 12 a gel, 13 a pack and 20 a brand name of two products. */
  private static final String RELATIONS =
      "4 has_ingredient 1,1 ingredient_of 4,5 has_ingredient 2,10 consists_of 4,10 consists_of 5,"
          + "4 constitutes 10,10 has_dose_form 8,11 tradename_of 10,11 has_ingredient 20,"
          + "20 tradename_of 1,20 tradename_of 3,12 has_ingredient 3,12 has_dose_form 9,"
          + "13 contains 11,13 contains 12,14 consists_of 4,14 consists_of 99,15 isa 16,16 isa 15,";

  private static final String NDCS =
      "10 01111222201,10 01111222202,10 33333044401,12 33333044402,10 05555066601,12 55550066601,";

  private final Map<String, String> files =
      new HashMap<>(
          Map.of(
              "RXNCONSO.RRF",
                  CONCEPTS.replaceAll(
                      "(\\d+) (\\w+) (.+?),", "$1|ENG||||||||||RXNORM|$2||$3||N||\r\n"),
              "RXNREL.RRF",
                  RELATIONS.replaceAll(
                      "(\\d+) (\\w+) (\\d+),", "$3||CUI|RO|$1||CUI|$2|||RXNORM||||||\n"),
              "RXNSAT.RRF", NDCS.replaceAll("(\\d+) (\\d+),", "$1||||CUI||||NDC|RXNORM|$2|||\n")));

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          an ingredient, whatever it is combined with | RxNorm | 1             | [1] []
          a brand, without its name's other products  | RxNorm | 11            | [1, 2] []
          a pack, with the dose form of each part     | RxNorm | 13            | [1, 2] [3]
          a product with an unknown part              | RxNorm | 14            |
          a cycle                                     | RxNorm | 15            |
          another package of a known product          | NDC    | 1111-2222-77  | [1, 2] []
          a package that differs from its product's   | NDC    | 33333-444-02  | [] [3]
          another package of such a product           | NDC    | 33333-444-03  |
          ten digits with one known reading           | NDC    | 1111222201    | [1, 2] []
          ten digits with two readings                | NDC    | 5555066601    |
          """)
  void resolvesCode(String description, String system, String code, String expected)
      throws IOException {
    Composition composition =
        Terminology.decode(importFiles()).findComposition(Code.normalize(system, code));

    assertThat(
            composition == null
                ? null
                : composition.getSystemicIngredientsList()
                    + " "
                    + composition.getTopicalIngredientsList())
        .as(description)
        .isEqualTo(expected);
  }

  @Test
  void partialReleaseRemovesNoCodeAndNoIngredient() throws IOException {
    Terminology complete = Terminology.decode(importFiles());
    files.put("RXNREL.RRF", files.get("RXNREL.RRF").replaceAll("(?m)^[35]\\|.*\n", ""));

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(complete));

    for (String rxcui : new String[] {"10", "12"}) {
      var code = new Code(Code.RXNORM, rxcui);
      assertThat(merged.findComposition(code))
          .isNotNull()
          .isEqualTo(complete.findComposition(code));
    }
  }

  @Test
  void retiredPackageKeepsItsOwnIngredients() throws IOException {
    Terminology earlier = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", files.get("RXNSAT.RRF").replaceAll(".*33333044402.*\n", ""));

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    var retired = new Code(Code.NDC, "33333044402");
    assertThat(merged.findComposition(retired))
        .isNotNull()
        .isEqualTo(earlier.findComposition(retired));
  }

  @Test
  void retiredPackageKeepsItsIngredientsAfterItsProductCodeIsReused() throws IOException {
    Terminology earlier = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", "12||||CUI||||NDC|RXNORM|01111222299|||\n");

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    var retired = new Code(Code.NDC, "01111222201");
    var current = new Code(Code.NDC, "01111222299");
    Terminology imported = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", "12||||CUI||||NDC|RXNORM|01111222298|||\n");
    Terminology next = Terminology.decode(importFiles());
    for (Terminology table : List.of(merged, Terminology.decode(next.encodeMergedWith(merged)))) {
      assertThat(table.findComposition(retired))
          .isNotNull()
          .isEqualTo(earlier.findComposition(retired));
      assertThat(table.findComposition(current))
          .isNotNull()
          .isEqualTo(imported.findComposition(current));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"9||CUI|RO|4||CUI|has_dose_form", "2||CUI|RO|4||CUI|has_ingredient"})
  void retiredPackageGainsNoRouteOrIngredientOfItsReusedProductCode(String addedRelation)
      throws IOException {
    files.put("RXNSAT.RRF", "4||||CUI||||NDC|RXNORM|01111222201|||\n");
    Terminology earlier = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", "4||||CUI||||NDC|RXNORM|01111222299|||\n");
    files.merge("RXNREL.RRF", addedRelation + "|||RXNORM||||||\n", String::concat);

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    var retired = new Code(Code.NDC, "01111222201");
    assertThat(merged.findComposition(retired))
        .isEqualTo(earlier.findComposition(retired))
        .isNotEqualTo(merged.findComposition(new Code(Code.NDC, "01111222299")));
  }

  @Test
  void unlistedPackageOfAReusedProductCodeIsNotTheEarlierDrug() throws IOException {
    Terminology earlier = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", "12||||CUI||||NDC|RXNORM|01111222299|||\n");

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    Terminology repeated =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(merged));
    for (Terminology table : List.of(merged, repeated)) {
      assertThat(table.findComposition(new Code(Code.NDC, "01111222298"))).isNull();
    }
  }

  @Test
  void bundledPackageKeepsItsIngredientsInATableOfAnEarlierRelease() throws IOException {
    var retired = new Code(Code.NDC, "00093104801");
    var expected = Terminology.decode(Terminology.readBundledTable()).findComposition(retired);
    Terminology earlier =
        Terminology.decode(
            Terminology.encodeTable(
                "", new TreeMap<>(Map.of(DrugKeys.encodeNdc("000931048"), expected))));
    files.put("RXNSAT.RRF", "12||||CUI||||NDC|RXNORM|00093104877|||\n");

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    assertThat(merged.findComposition(retired)).isEqualTo(expected);
    assertThat(merged.findComposition(new Code(Code.NDC, "00093104876"))).isNull();
  }

  @Test
  void packageThatIsCorrectedToMatchItsProductChanges() throws IOException {
    Terminology earlier = Terminology.decode(importFiles());
    files.put("RXNSAT.RRF", files.get("RXNSAT.RRF").replaceAll("12(.*33333044402)", "10$1"));

    Terminology merged =
        Terminology.decode(Terminology.decode(importFiles()).encodeMergedWith(earlier));

    assertThat(merged.findComposition(new Code(Code.NDC, "33333044402")))
        .isEqualTo(earlier.findComposition(new Code(Code.RXNORM, "10")));
  }

  @Test
  void refusesATruncatedFileOrTable() throws IOException {
    ByteString table = importFiles();
    assertThatThrownBy(() -> Terminology.decode(table.substring(0, table.size() - 9)))
        .hasMessageStartingWith("invalid drug table");

    files.put("RXNSAT.RRF", files.get("RXNSAT.RRF") + "10||||CUI||||NDC|RXNORM|0111");
    assertThatThrownBy(this::importFiles)
        .hasMessage("RXNSAT.RRF line 7: expected 13 columns, found 10");
  }

  private ByteString importFiles() throws IOException {
    return RxNormImporter.importRelease(
        "test", name -> new BufferedReader(new StringReader(files.get(name))));
  }
}
