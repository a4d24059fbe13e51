package roost.scan.casecontrol;

/**
 * One variant and one disease.
 *
 * @param bit the variant's in the {@link CallBits}
 */
record Row(Lane lane, Genotype genotype, int bit) {
  NullModel model() {
    return lane.model;
  }
}
