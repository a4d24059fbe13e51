<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-throttle</artifactId>
  <description>Queues and budgets for disks and rack uplinks</description>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
