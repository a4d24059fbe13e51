package roost.wire.methods;

import roost.wire.access.Role;
import roost.wire.proto.Empty;
import roost.wire.proto.FolderPage;
import roost.wire.proto.FolderRequest;
import roost.wire.proto.Health;
import roost.wire.proto.Timeline;
import roost.wire.proto.TimelineRequest;
import roost.wire.rpc.Method;

/** Bounded reads for the web page, which any metadata node serves. Ids 110 to 119. */
public final class WatchMethods {
  public static final Method<FolderRequest, FolderPage> FOLDER =
      new Method<>(110, Role.ANALYST, FolderRequest::parser, FolderPage::parser);

  public static final Method<TimelineRequest, Timeline> TIMELINE =
      new Method<>(111, Role.ANALYST, TimelineRequest::parser, Timeline::parser);

  /** Leader only. As {@link MetaMethods#HEALTH}, but it waits for no new reports. */
  public static final Method<Empty, Health> LATEST_HEALTH =
      new Method<>(112, Role.ANALYST, Empty::parser, Health::parser);

  private WatchMethods() {}
}
