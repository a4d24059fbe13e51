package roost.s3;

import java.io.ByteArrayInputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import roost.s3.Refusal.Code;

/**
 * A request's XML, which is a list.
 *
 * @param items each child of the root, as the texts of its own children by their names. Its own
 *     text is there too, under its own name
 */
record XmlRequest(List<Map<String, String>> items) {
  private static final int MOST_ITEMS = 10_001;
  private static final int MOST_FIELDS = 16;

  static XmlRequest parse(byte[] text) throws Refusal {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    try {
      XMLStreamReader in = factory.createXMLStreamReader(new ByteArrayInputStream(text));
      List<Map<String, String>> items = new ArrayList<>();
      in.nextTag();
      while (in.nextTag() == XMLStreamConstants.START_ELEMENT) {
        items.add(item(in));
        if (items.size() > MOST_ITEMS) {
          throw new XMLStreamException("it has too many elements");
        }
      }
      return new XmlRequest(items);
    } catch (XMLStreamException e) {
      throw new Refusal(Code.MalformedXML, "The body is not the XML of S3: " + e.getMessage());
    }
  }

  /** The items of this name. */
  List<Map<String, String>> all(String name) {
    return items.stream().filter(item -> item.containsKey(name)).toList();
  }

  private static Map<String, String> item(XMLStreamReader in) throws XMLStreamException {
    Map<String, String> fields = new HashMap<>();
    StringBuilder own = new StringBuilder();
    while (in.next() != XMLStreamConstants.END_ELEMENT) {
      if (in.isStartElement()) {
        fields.put(in.getLocalName(), in.getElementText());
      } else if (in.isCharacters()) {
        own.append(in.getText());
      }
      if (fields.size() > MOST_FIELDS) {
        throw new XMLStreamException("an element has too many others");
      }
    }
    fields.put(in.getLocalName(), own.toString().strip());
    return fields;
  }
}
