package roost.scan.fit;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import roost.api.BadInputException;
import roost.api.Finisher;
import roost.api.TaskContext;
import roost.scan.rows.VariantSink;
import roost.scan.table.Phenotype;
import roost.scan.table.PredictionList;
import roost.scan.table.Table;

/** The samples of a scan that its model has not seen. A machine's reducers share this. */
public final class NewSamples {
  public static final String DOUBTFUL_INDELS =
      "indels that may be the model's turned round, and were not used";

  static final String FILE = "_model.samples";

  private final Model model;
  private final Table table;
  private final PlacedLists lists;
  private final int[] modelsRows;

  /** Which of those the files have. */
  private final BitSet present = new BitSet();

  private final int known;
  private final int withdrawn;
  private final SwappedIndels swapped;

  /**
   * @param lists the table's row for each column of each sample list
   * @param inBoth the table's rows that some file has
   * @param listsWithAny finds the lists that have some rows, chosen or not
   */
  public NewSamples(
      TaskContext context,
      PredictionList list,
      Table table,
      List<int[]> lists,
      BitSet inBoth,
      UnaryOperator<BitSet> listsWithAny)
      throws IOException {
    this.table = table;
    model = Model.of(context, list);
    BitSet seen = new BitSet();
    modelsRows = table.rowsOfPredicted(model.samples(), true, list.beside(Model.FILE));
    Arrays.stream(modelsRows)
        .filter(row -> row != Table.NO_ROW && inBoth.get(row))
        .forEach(seen::set);
    IntStream.range(0, modelsRows.length)
        .filter(i -> modelsRows[i] != Table.NO_ROW && seen.get(modelsRows[i]))
        .forEach(present::set);
    withdrawn = model.samples().size() - seen.cardinality();
    BitSet rows = FitPlan.usable(table, inBoth);
    int all = rows.cardinality();
    rows.andNot(seen);
    known = all - rows.cardinality();
    swapped =
        new SwappedIndels(
            model.samples().size(),
            seen.cardinality(),
            listsWithAny.apply(seen),
            FittedTable.of(context, list).isOld());
    this.lists = new PlacedLists(Places.of(table, rows), table, lists);
  }

  /** The others, in the order of the model's predictions. */
  public static List<String> modelsSamples(TaskContext context, PredictionList list)
      throws IOException {
    return list.isModel() ? Model.of(context, list).samples() : List.of();
  }

  /** Refuses a table that lacks one of the model's covariates, or has none of its phenotypes. */
  public static void check(TaskContext context, PredictionList list, Table table)
      throws IOException {
    list.requireAny(table.phenotypes().stream().map(Phenotype::name).toList());
    Model model = Model.of(context, list);
    if (!table.covariates().names().containsAll(model.covariates())) {
      throw new BadInputException(
          "The model %s was fitted with the covariates %s, and needs them to predict new samples. Give them all to --covar-name."
              .formatted(list.beside(""), String.join(",", model.covariates())));
    }
    model.recipe().apply(table.covariates(), Places.of(table, new BitSet()));
  }

  /** Refuses covariates from which the model would predict these samples wrongly. */
  private Recipe checkedRecipe(TaskContext context, PredictionList list) throws IOException {
    if (count() == 0) {
      return model.recipe();
    }
    FittedTable fitted = FittedTable.of(context, list);
    if (!fitted.covariates().isEmpty()
        && fitted.samples() != FittedTable.digestOf(model.samples())) {
      throw Model.changed(list.beside(PredictionList.MODELS_TABLE));
    }
    return new CovariateCheck(model, fitted, table, modelsRows, list.beside("")).recipe();
  }

  /** Whether an earlier release fitted the model, so that it has no {@link Shrinkage}. */
  public static boolean lacksScales(TaskContext context, PredictionList list) throws IOException {
    return FittedTable.of(context, list).shrinkages().isEmpty();
  }

  public int count() {
    return lists.places().samples();
  }

  /** The sample lists that have any of them. Not to be changed. */
  public BitSet lists() {
    return lists.used();
  }

  /** The scan's other samples. */
  public int known() {
    return known;
  }

  /** The model's samples that the files or the table no longer have. */
  public int withdrawn() {
    return withdrawn;
  }

  /** How many of the model's variants no new sample has a call at. None without such samples. */
  public long uncalled(CallFiles calls) {
    return count() == 0 ? 0 : model.variants() - calls.variants();
  }

  /** Read once on each machine, and only if some sample is new. */
  public ModelVariants variants(TaskContext context, PredictionList list) throws IOException {
    return count() == 0
        ? ModelVariants.NONE
        : context.shared(
            ModelVariants.class,
            () ->
                new ModelVariants(
                    Model.file(context, list.beside(ModelVariants.FILE)), model.variants()));
  }

  /** Writes their calls at the model's variants, and drops all others. */
  public VariantSink writer(TaskContext context, ModelVariants variants) {
    return new NewCalls(context, lists, variants, swapped);
  }

  /** Leaves the next stage all that it needs to predict them. */
  public void handOn(
      CallFiles calls, PredictionList list, TaskContext context, Finisher.Results results)
      throws IOException {
    Recipe recipe = checkedRecipe(context, list);
    Places places = lists.places();
    try (DataOutputStream out = Binary.to(results.create(FILE))) {
      calls.write(out);
      Binary.writeBytes(present.toByteArray(), out);
      Binary.writeInts(IntStream.range(0, Ridge.FOLDS).map(places::foldSize).toArray(), out);
      Binary.writeTexts(Arrays.stream(places.rows()).mapToObj(table::fullId).toList(), out);
      for (double[] column : recipe.apply(table.covariates(), places)) {
        Binary.writeDoubles(column, out);
      }
    }
  }
}
