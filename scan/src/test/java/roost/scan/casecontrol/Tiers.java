package roost.scan.casecontrol;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;

/** Closes a tier to a study's diseases. */
public final class Tiers {
  private Tiers() {}

  /** A model without leverages starts every row at the second tier. */
  public static Diseases withoutTheFirst(Diseases diseases) throws ReflectiveOperationException {
    List<NullModel> models = new ArrayList<>();
    for (NullModel model : diseases.models) {
      List<Object> parts = new ArrayList<>();
      for (RecordComponent part : NullModel.class.getRecordComponents()) {
        parts.add(part.getType() == Leverages.class ? null : part.getAccessor().invoke(model));
      }
      models.add(
          (NullModel) NullModel.class.getDeclaredConstructors()[0].newInstance(parts.toArray()));
    }
    return new Diseases(diseases.samples, models);
  }
}
