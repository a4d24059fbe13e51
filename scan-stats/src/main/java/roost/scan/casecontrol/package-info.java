/**
 * Case/control rows at a cost that goes with their carriers and uncalled samples.
 *
 * <p>Each disease's null model is fitted once. {@code RowTester} takes a row through the tiers,
 * until its error figures fit the stated accuracy:
 *
 * <ol>
 *   <li>{@code FirstStep}: a Newton step or two from the sums of {@code PanelSums}, or of {@code
 *       DenseScores} for dense dosages. {@code GroupSteps} takes them for sixteen diseases at once.
 *       See journal/first-step.md, journal/disease-lanes.md and journal/matrix-products.md.
 *   <li>{@code QuickTest}: a fit whose quadratic part is summed exactly. The remainder is exact for
 *       the listed carriers, and estimated from ever larger draws of the other samples. See
 *       journal/case-control-tiers.md.
 *   <li>An exact fit.
 * </ol>
 *
 * <p>{@link roost.scan.casecontrol.Samples}, {@link roost.scan.casecontrol.Diseases} and {@link
 * roost.scan.casecontrol.DiseaseTester} are the way in. Every sum has an order that no processor,
 * panel or block changes.
 */
@NullMarked
package roost.scan.casecontrol;

import org.jspecify.annotations.NullMarked;
