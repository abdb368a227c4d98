package com.cireda.ledger.engine.terminology;

import com.cireda.ledger.model.DrugTable.Composition;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** RxNorm's concepts, and the relations that lead from each toward its ingredients. */
final class ConceptGraph {
  private static final String HAS_DOSE_FORM = "has_dose_form";

  /**
   * In order of precedence. Each names all of a concept's content. No inverse is followed, which
   * would lead from an ingredient to those that it is combined with. A branded product's {@code
   * has_ingredient} is its brand name, which may also cover other products, so that comes late.
   */
  private static final List<String> CONTENT_RELATIONS =
      List.of(
          "contains",
          "tradename_of",
          "consists_of",
          "has_part",
          "form_of",
          "quantified_form_of",
          "has_ingredient",
          "isa");

  /** Dose forms that act where they are applied. Transdermal and nasal forms can be systemic. */
  private static final Pattern TOPICAL_DOSE_FORM =
      Pattern.compile(
          "Topical|Ophthalmic|Otic|^Medicated|Vaginal|Irrigation|Mouthwash|Toothpaste|Douche"
              + "|^Paste|^Powder Spray|^Rectal (Cream|Ointment|Foam)");

  private record Edge(String relation, Concept target) {}

  private static final class Concept {
    final int rxcui;
    final List<Edge> edges = new ArrayList<>(2);
    boolean isIngredient;
    boolean isTopicalDoseForm;
    boolean isVisited;
    @Nullable Composition composition;

    Concept(int rxcui) {
      this.rxcui = rxcui;
    }

    List<Concept> listTargets(String relation) {
      return edges.stream()
          .filter(edge -> edge.relation().equals(relation))
          .map(Edge::target)
          .toList();
    }
  }

  private final SortedMap<Integer, Concept> concepts = new TreeMap<>();

  void addTerm(int rxcui, String termType, String name) {
    Concept concept = concepts.computeIfAbsent(rxcui, Concept::new);
    concept.isIngredient |= termType.equals("IN");
    concept.isTopicalDoseForm |= termType.equals("DF") && TOPICAL_DOSE_FORM.matcher(name).find();
  }

  /** Either concept may lack a term. */
  void addRelation(int rxcui, String relation, int targetRxcui) {
    if (relation.equals(HAS_DOSE_FORM) || CONTENT_RELATIONS.contains(relation)) {
      var edge = new Edge(relation.intern(), concepts.computeIfAbsent(targetRxcui, Concept::new));
      concepts.computeIfAbsent(rxcui, Concept::new).edges.add(edge);
    }
  }

  /** Returns, by RxCUI, the concepts whose ingredients are all known. */
  SortedMap<Long, Composition> resolveConcepts() {
    var compositions = new TreeMap<Long, Composition>();
    for (Concept concept : concepts.values()) {
      Composition composition = resolveConcept(concept);
      if (composition != null) {
        compositions.put((long) concept.rxcui, composition);
      }
    }
    return compositions;
  }

  /** An ingredient is topical only if no part has it in a systemic form. */
  static Composition combineCompositions(Composition first, Composition second) {
    var systemic = new TreeSet<>(first.getSystemicIngredientsList());
    systemic.addAll(second.getSystemicIngredientsList());
    var topical = new TreeSet<>(first.getTopicalIngredientsList());
    topical.addAll(second.getTopicalIngredientsList());
    topical.removeAll(systemic);
    return Composition.newBuilder()
        .addAllSystemicIngredients(systemic)
        .addAllTopicalIngredients(topical)
        .setHasDoseForm(first.getHasDoseForm() && second.getHasDoseForm())
        .build();
  }

  private static @Nullable Composition resolveConcept(Concept concept) {
    if (!concept.isVisited) {
      concept.isVisited = true;
      Composition content =
          concept.isIngredient
              ? Composition.newBuilder().addSystemicIngredients(concept.rxcui).build()
              : null;
      for (int index = 0; content == null && index < CONTENT_RELATIONS.size(); index++) {
        content = resolveParts(concept.listTargets(CONTENT_RELATIONS.get(index)));
      }
      concept.composition = content == null ? null : applyDoseForm(concept, content);
    }
    return concept.composition;
  }

  /** Returns null if any part is unresolved, since the rest would pass for the whole product. */
  private static @Nullable Composition resolveParts(List<Concept> parts) {
    Composition combined = null;
    for (Concept part : parts) {
      Composition composition = resolveConcept(part);
      if (composition == null) {
        return null;
      }
      combined = combined == null ? composition : combineCompositions(combined, composition);
    }
    return combined;
  }

  /** A pack's dose form is not topical, so its contents keep their own. */
  private static Composition applyDoseForm(Concept concept, Composition content) {
    List<Concept> doseForms = concept.listTargets(HAS_DOSE_FORM);
    if (doseForms.isEmpty()) {
      return content;
    }
    if (doseForms.stream().allMatch(form -> form.isTopicalDoseForm)) {
      var ingredients = new TreeSet<>(content.getSystemicIngredientsList());
      ingredients.addAll(content.getTopicalIngredientsList());
      return Composition.newBuilder()
          .addAllTopicalIngredients(ingredients)
          .setHasDoseForm(true)
          .build();
    }
    return content.toBuilder().setHasDoseForm(true).build();
  }
}
