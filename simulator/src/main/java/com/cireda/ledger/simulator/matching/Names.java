package com.cireda.ledger.simulator.matching;

import com.cireda.ledger.simulator.population.Seeds;
import java.util.List;
import java.util.random.RandomGenerator;

/** Skewed names. The lists are model-written, and only partly those that the ledger knows. */
final class Names {
  /** Each has a name, and then its nicknames. The first is 5% of its sex. */
  private static final List<List<String>> FEMALE_NAMES =
      parseGroups(
          """
          Mary/Molly Patricia/Pat/Trish Linda Barbara/Barb Elizabeth/Liz/Betty/Beth Jennifer/Jenny Maria Susan/Sue \
          Margaret/Peggy/Maggie Dorothy/Dot Lisa Nancy Karen Helen Sandra/Sandy Donna Carol Ruth/Ruthie Sharon \
          Michelle Laura Sarah/Sally Kimberly/Kim Deborah/Debbie Jessica/Jess Shirley Cynthia/Cindy Angela/Angie \
          Brenda Anna/Annie Rebecca/Becky Virginia/Ginny Kathleen/Kathy Pamela/Pam Martha Carolyn Christine/Chris \
          Marie Janet/Jan Catherine/Cathy Frances/Fran Ann Joyce Diane Alice Julie Teresa/Terry Doris Gloria Evelyn \
          Jean Mildred/Millie Joan Judith/Judy Rose Beverly/Bev Irene Jane Paula Rita Leticia/Letty Consuelo/Chelo \
          Ernestine/Ernie Maryann Lucinda/Lucy Yolanda/Yoli Henrietta/Etta Tamika Tanisha Latoya\
          """);

  private static final List<List<String>> MALE_NAMES =
      parseGroups(
          """
          James/Jim John/Jack Robert/Bob/Rob Michael/Mike William/Bill/Will David/Dave Richard/Dick/Rick \
          Charles/Chuck Joseph/Joe Thomas/Tom Christopher/Chris Daniel/Dan Paul Mark Donald/Don George Kenneth/Ken \
          Steven/Steve Edward/Ed/Ted Brian Ronald/Ron Anthony/Tony Kevin Gary Timothy/Tim Jose/Pepe Larry \
          Jeffrey/Jeff Frank Scott Eric Andrew/Andy Raymond/Ray Gregory/Greg Jerry Dennis Walter/Walt Patrick/Pat \
          Peter/Pete Harold/Hal Douglas/Doug Henry/Hank Carl Arthur/Art Roger Juan Albert/Al Terry Gerald/Jerry \
          Samuel/Sam Ralph Lawrence/Larry Roy Eugene/Gene Mario Luis Ignacio/Nacho Sylvester/Sly Reuben \
          Thaddeus/Tad Cleveland/Cleve Jamal Darnell\
          """);

  private static final List<String> FAMILY_NAMES =
      List.of(
          """
          Smith Johnson Williams Brown Jones Garcia Miller Davis Rodriguez Martinez Hernandez Lopez Gonzalez Wilson \
          Anderson Thomas Taylor Moore Jackson Martin Lee Perez Thompson White Harris Sanchez Clark Ramirez Lewis \
          Robinson Walker Young Allen King Wright Scott Torres Nguyen Hill Flores Johnston O'Brien Muñoz Peterson \
          Petersen Li Wu\
          """
              .split(" ", -1));

  /** The given names of twins. */
  private static final List<List<String>> TWIN_NAMES =
      parseGroups(
          """
          Jean/Joan Mary/Marie Anna/Hanna Dora/Cora Tamika/Tanika Sharon/Karen Lena/Lina Donald/Ronald Larry/Harry \
          Terry/Jerry Darnell/Darrell Jayden/Kayden Paul/Paula Mario/Maria Francis/Frances Daniel/Danielle \
          Mary_Jean/Mary_Joan Ji_Woo/Ji_Soo Xiao_Ling/Xiao_Ming Ana_Maria/Ana_Marta Anna_Maria/Maria_Anna Chidi/Ngozi\
          """);

  private static final List<String> SYLLABLES =
      List.of(
          "ba be bo ca da de di fa go ha ji ka ko la le li lo ma me mi mo na ne ni pa ra re ri ro sa se shi ta te to va wa ya za zu"
              .split(" ", -1));
  private static final List<String> ENDINGS =
      List.of("", "n", "r", "l", "son", "ski", "man", "ez", "ton", "berg");
  private static final int FAMILY_NAME_COUNT = 100_000;
  private static final int RARE_GIVEN_NAME_COUNT = 5000;
  private static final double RARE_GIVEN_NAME_SHARE = 0.15;

  private Names() {}

  private static List<List<String>> parseGroups(String text) {
    return List.of(text.split(" ", -1)).stream()
        .map(group -> List.of(group.replace('_', ' ').split("/", -1)))
        .toList();
  }

  /** Returns a given name, and then its nicknames. */
  static List<String> drawGivenNames(RandomGenerator random, boolean isFemale) {
    if (random.nextDouble() < RARE_GIVEN_NAME_SHARE) {
      return List.of(inventName("given", drawRank(random, RARE_GIVEN_NAME_COUNT, 20)));
    }
    List<List<String>> names = isFemale ? FEMALE_NAMES : MALE_NAMES;
    return names.get(drawRank(random, names.size(), 6));
  }

  /** A third of the pairs are names that nobody else has, and that differ in one letter. */
  static List<String> drawTwinNames(RandomGenerator random) {
    if (random.nextInt(3) > 0) {
      return TWIN_NAMES.get(random.nextInt(TWIN_NAMES.size()));
    }
    String stem =
        inventName("twin", random.nextInt()) + SYLLABLES.get(random.nextInt(SYLLABLES.size()));
    return List.of(stem + "na", stem + "ra");
  }

  /** The most frequent is about 1% of all. */
  static String drawFamilyName(RandomGenerator random) {
    int rank = drawRank(random, FAMILY_NAME_COUNT, 10);
    return rank < FAMILY_NAMES.size() ? FAMILY_NAMES.get(rank) : inventName("family", rank);
  }

  /** A rank's probability is proportional to the inverse of its sum with {@code offset}. */
  private static int drawRank(RandomGenerator random, int count, int offset) {
    double ratio = (count + offset) / (double) offset;
    return (int) (offset * Math.pow(ratio, random.nextDouble())) - offset;
  }

  private static String inventName(String stream, int number) {
    RandomGenerator random = Seeds.createRandom(0, stream, number);
    var name = new StringBuilder();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      name.append(SYLLABLES.get(random.nextInt(SYLLABLES.size())));
    }
    name.append(ENDINGS.get(random.nextInt(ENDINGS.size())));
    name.setCharAt(0, Character.toUpperCase(name.charAt(0)));
    return name.toString();
  }

  /** Replaces, omits, doubles or exchanges one character. */
  static String addTypingError(RandomGenerator random, String word) {
    int index = random.nextInt(word.length() - 1);
    var typed = new StringBuilder(word);
    switch (random.nextInt(4)) {
      case 0 -> typed.setCharAt(random.nextInt(word.length()), (char) random.nextInt('a', 'z' + 1));
      case 1 -> typed.deleteCharAt(index + 1);
      case 2 -> typed.insert(index, word.charAt(index));
      default -> typed.deleteCharAt(index).insert(index + 1, word.charAt(index));
    }
    return typed.toString();
  }
}
