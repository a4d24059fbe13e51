<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>roost</groupId>
    <artifactId>roost</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>roost-shuffle</artifactId>
  <description>Holds map output and moves it between workers</description>

  <dependencies>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-api</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-wire</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-folders</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-throttle</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>commons-io</groupId>
      <artifactId>commons-io</artifactId>
      <version>2.22.0</version>
    </dependency>
    <dependency>
      <groupId>roost</groupId>
      <artifactId>roost-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
