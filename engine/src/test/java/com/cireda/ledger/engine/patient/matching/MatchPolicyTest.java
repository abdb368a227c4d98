package com.cireda.ledger.engine.patient.matching;

import static org.assertj.core.api.Assertions.assertThat;

import com.cireda.ledger.engine.patient.PatientStatement;
import com.cireda.ledger.model.Demographics;
import com.cireda.ledger.model.MatchGrade;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MatchPolicyTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Ruth Ann Okafor     | OKAFOR, Rúth A.     | SAME
          Ruth Ann Okafor     | Okafor Ruth         | SAME
          Ruth Okafor         | Mrs. Ruth Okafor    | SAME
          Ruth Okafor         | Ruth Okafor-Miller  | SAME
          John Smith Jr       | John Smith, Jr.     | SAME
          Ana De La Cruz      | Ana Delacruz        | VARIANT
          王小明              | 王小明              | SAME
          Margaret O'Neil     | Peggy ONeil         | VARIANT
          Margaret Okafor     | Magraret Okafr      | VARIANT
          Mary Ann Smith      | Maryann Smith       | VARIANT
          Paul Okafor         | Paula Okafor        | SIMILAR
          Jayden Okafor       | Kayden Okafor       | SIMILAR
          Tashira Okafor      | Nashira Okafor      | SIMILAR
          Beth Okafor         | Lisa Okafor         | SIMILAR
          Maria Elena Garcia  | Maria Isabel Garcia | SIMILAR
          Mary Jean Smith     | Mary Joan Smith     | SIMILAR
          Anna Maria Roth     | Maria Anna Roth     | SIMILAR
          Ruth Ann Okafor     | Ruth Ann Okafro     | VARIANT
          Ruth A Okafor       | Ruth B Okafor       | SIMILAR
          Ruth Ann Okafor     | Ann Okafor          | SIMILAR
          Ruth Okafor         | R Okafor            | SIMILAR
          R Okafor            | R Okafor            | SIMILAR
          John Smith Jr       | John Smith Sr       | SIMILAR
          Ruth Ann Okafor     | Ruth Ann Miller     | OTHER_FAMILY_NAME
          Margaret Okafor     | Peggy Miller        | OTHER_FAMILY_NAME
          Ruth Okafor         | Okafor              | UNKNOWN
          Okafor              | Okafor              | SAME
          Ruth Okafor         | ''                  | UNKNOWN
          Ruth Okafor         | Rose Okafor         | DIFFERENT
          Okafor Ruth         | Okafor Rose         | DIFFERENT
          Okafor Ruth A       | Okafor Rose A       | DIFFERENT
          Tashira Ann Okafor  | Tashira Miller      | OTHER_FAMILY_NAME
          Okafor Jean         | Okafor Joan         | SIMILAR
          Okafor William Lee  | Okafor Bill L       | VARIANT
          Ann Okafor          | Nancy Okafor        | SIMILAR
          Steven Okafor       | Stephen Okafor      | VARIANT
          Thomas James        | James Brown         | DIFFERENT
          Maria Elena Garcia  | Maria Isabel Lopez  | DIFFERENT
          """)
  void comparesNamesInEitherOrder(String first, String second, NameAgreement expected) {
    assertThat(NameAgreement.compareNames(PersonName.parse(first), PersonName.parse(second)))
        .isEqualTo(expected);
    assertThat(NameAgreement.compareNames(PersonName.parse(second), PersonName.parse(first)))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "Margaret Okafor, 1941-11-03, female, 521-48-7730, PROBABLE, true",
    "Peggy Miller,    1941-11-03, '',     521487730,   PROBABLE, true",
    "'',              1941-11-03, female, 521-48-7730, PROBABLE, true",
    "Margaret Okafor, 1941-11-03, male,   521-48-7730, PROBABLE, false",
    "Margaret Okafor, 1941-03-11, female, 521-48-7730, PROBABLE, false",
    "Margaret Okafor, 1941,       female, 521-48-7730, PROBABLE, false",
    "Rose Okafor,     1941-11-03, female, 521-48-7730, PROBABLE, false",
    "Margaret Okafor, 1969-07-21, female, 521-48-7730, PROBABLE, false",
    "Peggy Okafor,    1969-07-21, female, 521-48-7730, POSSIBLE, false",
    "Peggy Okafor,    1941-03-11, female, '',          PROBABLE, false",
    "Peggy Okafor,    1941-11-03, female, 604-19-2285, PROBABLE, false",
    "Joseph Okafor,   1939-04-02, male,   521-48-7730, UNMATCHED, false",
    "Margaret Okafor, 1941-11-03, female, '',          PROBABLE, false",
    "Margaret Okafor, 1941-11-03, female, 521-48-7703, PROBABLE, false",
    "Peggy Okafr,     1941-11-03, female, '',          PROBABLE, false",
    "Margaret Okafor, 1941-03-11, female, '',          PROBABLE, false",
    "Margaret Okafor, 1914-11-03, female, '',          POSSIBLE, false",
    "Margaret Okafor, 1941-11-08, female, '',          POSSIBLE, false",
    "Margaret Miller, 1941-11-03, female, '',          POSSIBLE, false",
    "Margaret Miller, 1941-11-03, female, 604-19-2285, UNMATCHED, false",
    "Rose Okafor,     1941-11-03, female, '',          UNMATCHED, false"
  })
  void gradesAPatientAgainstAMember(
      String name, String birthDate, String sex, String number, MatchGrade grade, boolean links) {
    Person member = createPerson("Margaret Okafor", "1941-11-03", "female", "521-48-7730");
    Person patient = createPerson(name, birthDate, sex, number);
    var comparison = Comparison.of(member, patient);

    assertThat(MatchPolicy.gradeComparison(comparison, MatchPolicy.LATEST_VERSION))
        .isEqualTo(grade);
    assertThat(MatchPolicy.permitsLink(comparison)).isEqualTo(links);
    if (grade != MatchGrade.UNMATCHED && comparison.sameIdTypes().isEmpty()) {
      assertThat(BlockingKeys.listKeys(patient))
          .containsAnyElementsOf(
              grade == MatchGrade.PROBABLE
                  ? BlockingKeys.listDateKeys(member)
                  : BlockingKeys.listKeys(member));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "999-99-9999",
    "123-45-6789",
    "XXX-XX-7730",
    "***-**-7730",
    "NOT PROVIDED",
    "000-00-1234",
    "999-99-1234",
    "111-22-3333",
    "5.21488E+08"
  })
  void aPlaceholderIsNoStrongIdentifier(String number) {
    assertThat(createPerson("Ruth Okafor", "1941-11-03", "", number).strongIds()).isEmpty();
  }

  private static Person createPerson(String name, String birthDate, String sex, String number) {
    List<String> strongIds =
        PatientStatement.formatStrongId("socialSecurityNumber", number).stream().toList();
    return Person.of(
        Demographics.newBuilder().setName(name).setBirthDate(birthDate).setSex(sex).build(),
        strongIds);
  }
}
