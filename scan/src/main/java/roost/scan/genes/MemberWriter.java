package roost.scan.genes;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import roost.api.TaskContext;
import roost.scan.genes.Definitions.Membership;
import roost.scan.rows.ChosenVariants;
import roost.scan.rows.QualityFilters;
import roost.scan.rows.WholeCalls;
import roost.scan.selection.VariantNames;
import roost.scan.text.ByteWriter;

/**
 * The first stage: writes each listed variant, once for each of its sets, and a share of the
 * models.
 */
public final class MemberWriter extends ChosenVariants {
  private final Definitions definitions;
  private final ModelFitter fitter;
  private final TaskContext context;
  private final OutputStream out;
  private final ByteWriter value = new ByteWriter();
  private Map<Integer, Membership> sets = Map.of();
  private List<String> names = List.of();
  private long members;
  private long unannotated;

  public MemberWriter(
      Definitions definitions, ModelFitter fitter, QualityFilters filters, TaskContext context)
      throws IOException {
    super(new WholeCalls(fitter.lists(), filters, context));
    this.definitions = definitions;
    this.context = context;
    this.fitter = fitter;
    out = context.output();
  }

  @Override
  protected boolean wants(List<String> names) throws IOException {
    this.names = names;
    sets = definitions.setsOf(names);
    return !sets.isEmpty();
  }

  @Override
  protected void take(WholeCalls added, boolean halved) throws IOException {
    WholeCalls.Joined calls = added.endVariant(halved);
    if (calls == null) {
      return;
    }
    Masks masks = definitions.masks();
    for (Map.Entry<Integer, Membership> set : sets.entrySet()) {
      int category = set.getValue().category;
      if (category == NameIndex.NOT_ANNOTATED) {
        category = masks.numberOf(Masks.NO_CATEGORY);
        unannotated++;
      }
      Member member =
          new Member(set.getValue().listedAs, VariantNames.misplaced(names), category, calls);
      // Among a set's samples, its frequency is no lower than among all.
      boolean inNoRow = member.rowsAmong(fitter.lists().slots(), masks).isEmpty();
      (inNoRow ? member.withoutCarriers() : member).write(value.clear());
      MemberFiles.write(definitions.keyOf(set.getKey()), value.view(), out);
      members++;
    }
  }

  @Override
  public void finish(ByteWriter note) throws IOException {
    fitter.fitShare(context);
    context.count(GeneCount.MEMBERS.counter(), members);
    context.count(GeneCount.UNANNOTATED.counter(), unannotated);
  }
}
